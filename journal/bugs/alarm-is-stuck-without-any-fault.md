# Two alarms were stuck without any fault

- **Found by** a tester. No release had either.
- **How it showed:** Each alarm polled by an unnamed call, kept its keys, and got the first "no" for ever. One had been aborted by an older turn after another unnamed call, which it never repeated. The other made a named call that was rejected, and the callee had made the poll.
- **Cause:** An abort forgot the attempt's answers, so its last call stayed [in doubt](barred-callee-books-twice.md). And a named call that had failed was struck out only if its callee had changed no other object.
- **Fix:** An abort first settles the list by the answers that it has. The next commit of the list saves that. A named call that has failed is struck out if its answer denies named calls below it, provided that the alarm got its key in format 6. The alarm saves that fact with its key, and passes it down with every call.
- **Cost:** At most one more commit after an abort.
- **Test:** `AlarmsCalleeTest`, and in `checks/defects/named/`, `alarm-is-stuck-after-a-lock-conflict.js` and `alarm-is-stuck-after-its-named-call-was-declined.js`.

## Why no named call can apply twice

An abort strikes out only what a throw, or the next call, would have struck out on the same answers. A call without an answer stays in doubt, and so does a named one that has succeeded. A failed call that is sent again is first saved as one in doubt again. If the host dies before the next commit, the saved list still has the calls that were struck out.

A named call that has failed has not been applied, and its record stops late copies. Its callee saves each of its own calls before that leaves, and answers by that list, also when it is refused. Only an earlier release, or a record that one has left, could deny a named call wrongly. Neither has seen a key that was drawn in format 6. A callee whose map is late goes by what the alarm passes down.

The unnamed calls below the failed one are made anew, as the manual says and as 0.4.0 did.

## What is left

A call is still in doubt if the abort comes while the alarm waits for it, or for the callee that made it. So is one whose answer is lost with a callee that times out, or with a host that dies. That is the open case of the other entry: no answer, and no repeat.

An alarm that got its key before the upgrade was over keeps it after such a failure, since nothing tells what an older host has done below that call. `AlarmsCalleeTest` has an expected failure.
