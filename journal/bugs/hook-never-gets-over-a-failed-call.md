# A hook or an alarm whose call had failed once never succeeded

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

`onUndelivered` called an object that threw for five seconds. The refund never came, and no later message reached that receiver (`checks/defects/hook-never-gets-over-a-failed-call.js`).

## Cause

The failure was recorded under the call's key, and every attempt at the hook has the same key.

## Fix

A further attempt is still given the recorded failure first, because an earlier one may have caught it and charged somebody else instead. If the turn fails on that answer, it runs again and *insists*, and the callee then runs the call again.
The key stays the same, so whatever the callee's own calls had applied is not applied again. Calls are numbered, and the record of a failure takes the number of the last call that was given it.
So a delayed copy cannot succeed behind the back of a caller that has saved the failure. `CallRecords` has the rules, and `testing/models/calls.pml` checks them.

## Cost

Repeating a failure to such a turn costs the callee a commit. A rejection is no longer final for an alarm, a hook or a message that fails on it.

## Tests

`SavedWorkTest.oneObjectFailsForLongerThanTheKeyWindow_...`, which fails on d105f5d5, and `turnCaughtARejection...` for the trap. The script exits with 0.
An independent review tried a fallback that fails too, and found [a bug](calls-to-two-objects-are-taken-for-one.md). It read the rules against delayed copies, moves and restores, and found no other.
