# An alarm that collected its callees' rejections never asked them again

It was found by a tester of the fixes for retried turns. d105f5d5 had it too.

## How it showed

An alarm called three accounts, noted each rejection, and threw an exception of its own at the end. The first account rejected for a moment, and the alarm then failed for ever (`checks/defects/alarm-that-collects-failures-never-recovers.js`). Hooks did the same, and it takes no fault.

## Cause

A turn that had gone on to other calls, and had thrown something else, could insist only on a failure from its own log, such as a timeout. A rejection is kept by the callee.

## Fix

It may now insist on either, if a rehearsal shows that it makes its later calls after a success too. A rehearsal that shows nothing no longer suffices, since such a call may be a fallback.

## Cost

A turn that throws on every invented result does not get over a failure that it has caught.

## Tests

The case "collects rejections" of `FurtherAttemptsTest.freshInputsAddACall…` fails without the fix, and the script exits with 0. `fallbackWasPaid…` shows that a fallback stays the only call.
