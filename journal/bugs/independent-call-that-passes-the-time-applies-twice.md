# An independent call that passes the time applies twice after a failover

The documents of 0.3.0 admitted it. It is still open.

## How it shows

A turn passes `now()` to an independent call, and its host is lost before the turn ends. The retry reads the clock anew, so its call has other arguments and another key, and is applied as well. [Through a conflict](conflict-applies-an-independent-call-twice.md) the readings hold.

## Cause

A retry is a fresh turn. The readings are only in the lost host's memory.

## What was tried

The arguments were left out of the key, so that the callee refuses a repeat whose arguments differ. In the simulation, each kind of turn then made such a call, and lost its host.

| The turn | Calls applied | How it ended |
|---|---|---|
| A request | 1 | 500, although the call stays done |
| A message | 1 | It never took effect |
| A hook | 1 | It had not taken effect after five minutes |
| An alarm | 2 | The refusal made it throw, and that renewed its keys |

It also broke a sound program that passes no time at all. In `PlainCallsTest` a turn passes on a total that has changed before its retry, and that retry failed for good. A callee cannot tell such a call from a repeat, so the change was dropped.

Saving the readings was not built. A retry hours later would get the old time, and might accept a bid after its deadline.

## Tests

`TurnOutputTest.anIndependentCallPassesTheTime_aRetryAppliesItOnce_expectedToFail` asserts the two applications.
