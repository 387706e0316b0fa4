# The first change of presence came late, and erased a write

The tester of TypeScript found it.

## How it showed

When 100 objects woke together, the waking call ran before `first` in 96.

## Cause

A hook that found no Node process was queued again behind the calls.

## Fix

While `first` is overdue, all other code of the object ends as not run. That change has a hook's room in the outbox, so that the two cannot wait for each other. A change also outlasts a quarantine.

## Cost

Calls get 429 meanwhile.

## Tests

`NotRunTest` and `InterruptedWorkTest`.
