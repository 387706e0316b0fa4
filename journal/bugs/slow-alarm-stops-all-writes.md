# An alarm that was too slow to finish made its object refuse writes for good

## How it showed

An independent review of [the write barrier](alarm-is-told-that-other-arguments-were-applied.md) showed it in the simulation. No released version had it. An alarm made 100 calls to a region 150 ms away, which takes longer than a turn may wait.
Its object took no write for an hour, when the test gave up, so not even the alarm could be cleared. A timeout that was shorter than the round trip did the same, and so did a callee that was itself too slow.

Also, while a second callee kept failing, a client that wrote every 16 minutes was refused, although that should last only 30 s.

## Cause

The barrier took every timeout for a callee that is down, and waited without limit for an answer. And it counted the 30 s in memory, so each new activation started them afresh.

## Fix

A call that had less than 1 s says nothing about its callee, and holds writes back for only 30 s. Any other holds them back for 10 minutes, at most once in an hour (`Patience`), because a callee that is always too slow cannot be told from one that is down.
The turn's row now says when its 30 s began.

## Cost

A turn can get `key_reused` if its call was applied, no answer came for that long, and a write then changed its arguments. It is never told that such a call succeeded.
The 10 minutes are still counted in memory, since a wrong wall clock must not cut them short. So a client has to keep retrying for that long to get past a callee that stays silent.

## Tests

`WriteBarrierTest.alarmNeverHasTimeForAnAnswer…`, `calleeNeverHasTimeToFinish…` and `secondCalleeFailsForGood…`, which all fail without the fix. There is no script.
An independent review read the fix for a recorded failure that is replayed for ever, and for writes that stay refused, and found neither.
