# A call that had failed with `cycle` was applied afterwards

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

A copy of a call stalled on a link, and its caller's host died. The next owner repeated the call, was told `cycle`, and saved that. Then the stalled copy arrived and was applied (`checks/defects/cycle-call-is-applied-afterwards.js`).

## Cause

The refusal was recorded nowhere, because a record would have given every further attempt at an alarm or hook the same refusal.

## Fix

Calls from objects are now numbered, by the caller's epoch and a counter. The refusal is recorded under the key with its number, in a commit that touches none of the waiting turn's state, and is sent once that is durable.
It answers every copy with that number or a lower one. A later call runs as if the key were new. `testing/models/calls.pml` finds the bug with `CYCLE_NOT_RECORDED`.

There was a second way: an earlier copy of the refused call could be the very turn that waits. A copy of the running call is no longer refused, and another object of the cycle gives way instead.

## Cost

Breaking a cycle takes one commit longer. An older host that finds such a record repeats `cycle` until the callee is on a newer host or the key expires.

## Tests

`TrueAnswersTest.callWasRefusedToBreakACycle_aDelayedCopyIsNotApplied`, which fails on d105f5d5, and `earlierCopyOfACall...`, which fails without the second rule. The script exits with 0.
An independent review read the numbering against resends, unfinished records and moves, and found no fault.
