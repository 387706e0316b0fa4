# A call that had timed out at the output gate ended its host

The check from outside found it, as [its runs of 21586e2f](../outside-runs.md#runs-of-21586e2f) record.

## How it showed

Under load with faults, nodes halted with a `NullPointerException` in `CallJournal.earlierCallsLikeWanted`. A keyed turn had called another object while its shard was down.
The call timed out behind the output gate, and the gate opened afterwards. The bug came with the [rival and marker keys](turning-tokens-on-doubles-a-retry.md), and d105f5d5 does not have it.

## Cause

The gate releases whatever it holds, so the call was built although its turn had moved on. That read the turn's journal, which no longer wanted any call.
The call also took its clock readings from the journal. The turn's next run may be adding to those on another thread, which could have ended the host too. That was found by reading.

## Fix

A call derives its keys when it is made, and one that has ended does nothing when the gate releases it.

## Cost

None.

## Tests

`TrueAnswersTest.keyedTurnsCallTimesOutAtTheOutputGate_...`, which fails with that exception without the fix. So does seed 108 of `TradingStorm`. No test shows the race between the threads.
The test later failed because the edge sent the call again just before it heard the answer, which it may. It now loses that copy, and demands all that it did before.
An independent review saw that resend in a trace, and added the case in which nothing is lost. Both cases fail with the old exception when the fix is undone.
