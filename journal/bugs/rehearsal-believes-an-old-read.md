# A rehearsal believed an old read of an object that it had just changed

It was found by a tester of the fixes for retried turns.

## How it showed

An alarm paid ann if she was ready, and paid bob if ann's count was still 0. It threw for another reason after it had paid bob. Once ann was ready, both were paid (`checks/defects/rehearsal-believes-an-old-read.js`). It takes no fault.

## Cause

The rehearsal took ann's payment to succeed, but was given her old count. So bob's payment seemed to follow in any case.

## Fix

A later read of that object now gets an invented result, and the applied calls have to follow from both zeros and ones.

## Cost

A turn that reads such an object, and throws on a zero or a null, cannot have fresh inputs add a call before an applied one.

## Tests

The case "pays cy unless ann is paid" of `FurtherAttemptsTest.fallbackWasPaid…` fails without the fix, and the script exits with 0.
