# A fresh read had an alarm charge a card beside its fallback

The author of the rehearsals found it by reading them again, and a tester found more cases. It takes no fault, and d105f5d5 has it too.

## How it showed

An alarm paid with a second card unless the first was ready and accepted the payment. It threw for another reason. Once the first card was ready, both were charged (`checks/defects/fresh-read-pays-beside-the-fallback.js`).
The same happened if it went by a word, an optional, a list or an amount that the card answered (`unknown-word-pays-beside-the-fallback.js`, `guessed-success-pays-beside-the-fallback.js`).

## Cause

A run with fresh inputs could add a call as soon as any one run of a rehearsal showed that the applied calls would follow. An invented result can look like a failure to the code, and then the fallback follows.

## Fix

A run that is given an invented result and then throws no longer counts, unless an old read or failure may be why it threw. A turn that would throw anyway gains nothing from the new call, and finishes with its old inputs once its real obstacle has gone.
The call is also not sent if a run that counts leaves out the applied calls, unless that run was given zeros (`Rehearsal.Rule.TELLING_RUN`).

Two earlier attempts were undone, each after a tester had broken it:

- **Guessing better,** with large numbers and with records of zeros. It charged a card twice, stopped sound alarms, and filled the heap
  (`read-of-a-changed-card-pays-beside-the-fallback.js`, `alarm-that-checks-its-results-never-ends.js` and `invented-million-quarantines-an-object.js`).
- **Making a rehearsal's old reads afresh.** A read that failed there led to a second charge (`read-that-fails-in-a-rehearsal-pays-both.js`).

## Cost

Such a rehearsal has up to three runs where it had one. An alarm that still has another reason to throw no longer adds a call whose result has to be invented.

Some alarms that d105f5d5 finished now fail in every attempt, if fresh inputs would add a call before an applied one (`checks/defects/alarm-with-two-obstacles-never-ends.js`, which is expected to fail):

- One that returns early if the added call gives a one, because it takes that for an error.
- One that throws unless the added call gives a certain word, or unless a third object shows that call's effect. It gets on if another object has answered the same method.

The fix was kept, since a second charge is worse than an alarm that keeps failing and says so.

## What cannot be fixed

Only the call itself shows its result. The first of those alarms makes the same calls, for each invented result, as one that takes a one for a success and skips its fallback. The second looks just like one that skips its fallback after that word, and waits for something else.
The host must treat each pair alike, and makes no call.

A turn that makes its applied calls after every invented result, and then returns or has an old answer, looks just like one that ignores the result. So the host makes the call, and if the real result then skips a fallback, both have been paid.
The host could avoid that only by never adding a call, which [left ordinary alarms failing for ever](alarm-never-sees-that-it-may-go-on.md).

## Tests

The cases of `FurtherAttemptsTest.fallbackWasPaid…` that end in "accepts", "thanks" and "ann has enough" fail without the fix, and the scripts that show a second charge exit with 0. `twoOldAnswersAreOutOfDate…` fails if old answers are no excuse.
`freshReadAddsACallThatHasToAnswerWithAWord…` and `fallbackDependsOnAWordAndTheObstacleOnAnOldRead…` show what is left, and are expected to fail.
