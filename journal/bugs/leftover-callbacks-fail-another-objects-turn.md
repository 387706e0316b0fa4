# A TypeScript turn's leftover callbacks failed another object's turn

The manual admitted it, as what [an earlier fix](typescript-leftovers-and-stale-instances.md) had left.

## How it showed

A turn left a promise, a later turn woke it, and it looped or began an endless chain of short callbacks. The later turn failed after 5 s.

## Cause

The guard watched leftovers only in a process whose turns had started more than promises and ordinary timers. And it counted each callback's time by itself.

## Fix

It always watches. Time counts as a leftover's until other code runs, or Node's event loop has come round. After half a second the process is killed, and the call is repeated in another.

## Cost

In a loop with such hooks, an `await` took 0.56 to 0.59 µs instead of 0.48 to 0.52 µs.

## Test

`TypeScriptObjectsTest.aTurnLeavesAStuckQueueOrALoop_noLaterTurnFailsForIt`.
