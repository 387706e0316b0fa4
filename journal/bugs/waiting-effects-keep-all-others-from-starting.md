# Waiting effects kept all others from starting

The tester of calls found it.

## How it showed

Ten objects had eight effects each, with inputs of 1 MB, that only waited. Another object's effect of 300 bytes had not run after 30 s.

## Cause

A running effect keeps its input in one budget, and all others queued for that in order.

## Fix

An object that needs little in all may go beyond the budget, in four steps from 2 MiB down to 4 KiB (`PayloadBudget`). The room is not given back while an effect runs, since the effect really holds its input.

## Cost

Inputs may take half as much memory again. Enough objects with effects of one size still make others of that size, and larger ones, wait.

## Tests

`OutboxFairnessTest.inputsOfWaitingEffectsFillTheHost_anotherObjectsEffectStarts`.
