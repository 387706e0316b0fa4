# An alarm that chose its callee by the clock, and threw, made its call in every attempt

It was found by a tester of the operator's tools. [The fix that lets fresh inputs add a call](alarm-never-sees-that-it-may-go-on.md) had caused it.

## How it showed

An alarm booked a fee in the ledger of the present second, ignored the result, and threw in its first four attempts. The fee was booked four times (`checks/defects/alarm-that-throws-books-in-every-attempt.js`). It takes no fault.

## Cause

The run with a fresh clock wanted a new call, and was rehearsed. The rehearsal threw, as the real run had, and so showed nothing. The call was then sent. It was also sent if the rehearsal merely made one of the earlier attempt's reads.
Both rules stood in for a rehearsal that knew none of the earlier answers, and so often went astray.

## Fix

A rehearsal now runs from the start, and each read or repeat gets the answer that it had before. Only new calls get [invented results](invented-result-refuses-a-sound-turn.md).
A run with fresh inputs may make a new call only if its rehearsal shows all the applied ones. Both of the lenient rules are gone.

## Cost

If a turn throws on every invented result before it gets to an applied call, fresh inputs cannot add a call before that one. The turn then keeps failing.

## Tests

`FurtherAttemptsTest.freshClockChoosesAnotherAccount…` fails without the fix, and the script exits with 0.
