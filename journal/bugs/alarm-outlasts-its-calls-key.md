# An alarm or a hook that was tried again after the key window never succeeded

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Found by reading. A call was applied, and its turn was not: it threw for an hour, its hosts were down, or a backup caught it in mid-call and was restored later. Every further attempt got `key_expired`. `TradingStorm` excused exactly that.

## Cause

The callee dropped the call's result after the key window, but saved work is tried again for ever.

## Fix

For a call from an alarm, a hook or a message, or from a turn that one of these called, the callee keeps a copy of the key's record among its own rows (`KeptAnswers`). Moves and backups carry it like any other row.
The caller releases it once its turn is durable (`AnswerRelease`), and a backup's hold covers that release too. `testing/models/calls.pml` breaks without either rule.

A result of more than 2 MiB takes several rows. Nothing can bring back a result that an older version has dropped.

A call from saved work leaves no "unfinished" record. At first it did. If an older host then finished the turn, the kept copy still said "unfinished", and a repeat after the key window applied the turn again.

## Cost

Each such call of a method that writes costs the callee a row with a second copy of the result, and a second commit that deletes it. If the release is lost, as when the caller's host dies just after its commit, the row stays.
The rows are a new stored format, under the prefix `f4`, which older versions leave alone.

## Tests

`SavedWorkTest.callerIsAwayInMidCallForLongerThanTheKeyWindow_...` and `oneObjectFailsForLongerThanTheKeyWindow_...`, which fail on d105f5d5. `TradingStorm` no longer excuses `key_expired`.
On real processes, one backup that caught an alarm in mid-call was restored 45 s later, with a key window of 10 s. The alarm went on, and each period was charged once.
An independent review read that the rows do not keep a deleted object listed, and that a secured host takes releases. It found the case of the older host, and `SavedWorkTest.olderHostFinishesACall...` counted a second charge without that rule.
