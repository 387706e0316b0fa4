# A fresh read had an alarm charge a card beside its fallback

The author of the rehearsals found it by reading them again, and a tester found more cases. It takes no fault, and d105f5d5 has it too.

## How it showed

An alarm paid with a second card unless the first was ready and accepted the payment. It threw for another reason. Once the first card was ready, both were charged (`checks/defects/fresh-read-pays-beside-the-fallback.js`).
The same happened if it went by a word, an optional, a list or an amount that the card answered (`unknown-word-pays-beside-the-fallback.js`, `guessed-success-pays-beside-the-fallback.js`).

## Cause

A run with fresh inputs could add a call as soon as any one run of a rehearsal showed that the applied calls would follow. An invented result can look like a failure to the code, and then the fallback follows.

## Fix

A run now counts only if it returns, or has been given no invented result. A turn that would throw anyway gains nothing from the new call, and finishes with its old inputs once its real obstacle has gone.
The call is also not sent if such a run leaves out the applied calls, unless that run was given zeros (`Rehearsal.Rule.TELLING_RUN`).

A rehearsal could not return while it was given the old answer of a second read. So it is now cut short at such a read, which the host makes afresh.

The first attempt was to guess better, with large numbers and with records of zeros. A tester showed that this charged a card twice, stopped sound alarms, and filled the heap
(`read-of-a-changed-card-pays-beside-the-fallback.js`, `alarm-that-checks-its-results-never-ends.js` and `invented-million-quarantines-an-object.js`). It was undone.

## Cost

- An attempt with fresh inputs may make each of its old reads once more, and has up to three runs of a rehearsal where it had one.
- An alarm that still has a reason to throw no longer adds a call whose result has to be invented. It makes that call once it can finish.
- An alarm that returns only if the added call gives a certain word fails in every attempt, unless another object has given that word from the same method. d105f5d5 made that call.

## What cannot be fixed

Only the call itself shows its result, and code can depend on a result that no rehearsal guesses, such as a certain word. Two cases are left.

- A turn that throws on every invented result may go on to its applied calls after the real one, or may leave them out. The host cannot tell, and prefers a turn that keeps failing to a second charge.
- A turn that returns on every invented result, and makes its applied calls, looks just like one that ignores the result. So the host makes the call, and if the real result then skips a fallback, both have been paid.
  This needs a turn that failed because of a read which it made before its calls. Otherwise it finishes with its old inputs first.

The host could avoid the second case only by never adding a call, which [left ordinary alarms failing for ever](alarm-never-sees-that-it-may-go-on.md).

## Tests

The cases of `FurtherAttemptsTest.fallbackWasPaid…` that end in "accepts", "thanks" and "ann has enough" fail without the fix, and all the scripts above exit with 0. `twoOldReadsAreOutOfDate…` fails if a rehearsal is given old reads.
`freshReadAddsACallThatHasToAnswerWithAWord…` and `theSameButTheFallbackDependsOnAWord…` show what is left, and are expected to fail.
