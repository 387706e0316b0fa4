# An alarm that had thrown once forgot what it had read, and got `key_reused` for good

It was found by a tester of objects.

## How it showed

An alarm read a rate from another object, passed it in a call, and then threw for a second. The rate changed. Every later attempt read the new rate and got `key_reused` (`checks/defects/alarm-forgets-what-it-read.js`).

## Cause

The answers to a turn's reads were dropped when its own code threw, because it might have thrown on account of one of them. Those that an applied call had used went too.

## Fix

The answers are now in [the turn's log](call-chosen-by-the-clock-applies-twice.md), and stay there for as long as a call that followed them may have been applied. Every attempt runs with them first.
If that run fails, the turn runs again with fresh reads, and then with a fresh clock too. Such a run is dropped if it would make a call in the place of an applied one. It may [add calls](alarm-never-sees-that-it-may-go-on.md), or [give up](alarm-cannot-give-up.md).

## What cannot be fixed

Take a turn that reads "not ready", calls an object to complain, and throws. With the old answer it throws for ever, and with a fresh one it makes other calls. To the host it looks just like a turn that has chosen an account by what it read, has charged that, and throws for another reason.
To let it go on would charge two accounts, so it keeps failing, and each failure is logged. Such a turn should return, and set its alarm again.

## Cost

A further attempt that fails may go through its calls [up to six times](alarm-never-sees-its-callee-change.md). The turn just described used to recover, and now does not.

## Tests

`RepeatedInputsTest.turnPassesWhatItRead…` and `inputsLedOnlyToARejectedCall…` fail without the fix. `turnThrowsBecauseOfWhatItRead…` shows that fresh inputs still help. The script exits with 0.

A second tester found that an alarm failed for good if fresh inputs led it to a new call before an applied one, although it would have repeated that too (`checks/defects/alarm-never-sees-that-it-may-go-on.js`).
