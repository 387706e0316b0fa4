# A turn that had cancelled after a timeout was told of success in its next attempt

It was found by a tester of objects.

## How it showed

A call to book a seat timed out, so the turn caught that and cancelled the seat. Then its owner was killed. The next attempt got the late result of the first call, never cancelled, and saved "booked". The client's retry got 200 too
(`checks/defects/turn-forgets-that-it-cancelled.js`).

The tests for the fix showed a second way, which needs no crash. A turn books, has its payment rejected, cancels the booking and throws. Its next attempt got the booking's stored result, insisted on the payment, and took effect with a cancelled seat.

## Cause

A timeout or a cycle is in no record that a further attempt is given, although the turn has acted on it. And a turn could insist on a failed call whatever it had done about that failure.

## Fix

Such failures are now in [the turn's log](call-chosen-by-the-clock-applies-twice.md) from its next call that writes, and a further attempt is given them again.

A turn that throws such a failure still has to get over it, so it insists, as it does on a rejection. But if it has since called an object that it had changed before, that call may have undone something.
It then insists only if a rehearsal shows that it makes the same call after a success too, as it does in `finally`. If it has thrown something else than the failure, the rehearsal [must not show](one-timeout-stops-an-alarm-for-good.md) that any of its later calls is left out.

## Cost

A turn that undoes a call and then throws now fails in every attempt, even if its second call to that object was harmless. A timeout that stands in this way is a final failure, so a client gets `applied: "unknown"`, and a message comes back.
An alarm or a hook is tried again and again, and should return instead of throwing.

## Tests

`RepeatedInputsTest.turnCancels…`, `turnFallsBack…`, `turnUndoes…` and `cancelledCallNeverArrived…` fail without the fix. The tests with `GetsOver` in their names show that turns which undo nothing still recover. The script exits with 0.

A second tester found that one caught timeout stopped an alarm for good if it used the result of a later call, although it had undone nothing (`checks/defects/one-timeout-stops-an-alarm-for-good.js`).
