# A write saved a stale read

The tester of the core found it.

## How it showed

A turn that writes read another object. That object's former host had been paused with its clocks, and answered from its old copy. The turn saved the answer, although writes are promised to need no clock.

## Cause

A call asked for a quorum only if its client had. A vote confirms a step, but a `@ReadOnly` call and a rejection leave none.

## Fix

Every call of a turn that may write asks for a quorum. The callee skips that if it leaves a step, since a vote or a check will confirm it.

## Cost

In such a turn, a `@ReadOnly` call or a rejected one waits for one commit of the callee's shard. A callee on a host of 0.3.0 waits so for every call.

## Tests

`CallsWithWrongClocksTest.aWritingTurnReachesAReplacedOwner_itGetsNoStaleAnswer`.
