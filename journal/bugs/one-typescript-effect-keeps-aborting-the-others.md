# One kind of TypeScript effect kept aborting all others

The authors had admitted it in docs/typescript.md.

## How it showed

Each effect that computed for half a second, or ended its process, made all other effects of its host start again. If such effects kept coming, a long one never finished.

## Cause

All effects shared one Node process, whatever they had done before.

## Fix

Effects of a name that has once blocked or ended a process share a second one. The others are then aborted once for each such name, on each host and after each deploy. That is no attempt, and effects may run more than once in any case.
To prevent the first time too would take a process for each effect.

## Cost

One more Node process while such effects run. They still abort each other.

## Tests

`ScriptOutcomesTest.anEffectHasEndedAProcessBefore_itsNextRunsAbortNoOthers`.
