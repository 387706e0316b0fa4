# A repeated rollback still went back twice

The tester of the storage fixes found it on real processes.

## How it showed

`deploy --rollback` lost the answer to its last request, and exited with 1. The repeat that the manual advises went back a second version.

## Cause

That request [confirms the rollback](repeated-rollback-goes-back-twice.md). The registry had taken it, so the repeat counted as a new rollback.

## Fix

The rollback is complete before it is confirmed. So the command now succeeds whatever becomes of the confirmation, and says if it had no answer.

## Cost

If the confirmation never arrived, the next `--rollback` only confirms, and says that it must be repeated to go further.

## Tests

`RepeatedRollbackTest.theAnswerToItsConfirmationIsLost_…`, and `checks/defects/recovery/repeated-rollback-still-goes-back-twice.js`.
