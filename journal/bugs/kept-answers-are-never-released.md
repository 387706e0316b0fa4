# Kept answers were never released

A tester found two ways to this. An alarm called another object independently, met a timeout, and was cleared. Or the caller's host died just after the alarm had finished. The callee kept its copy of the answer for good: it outlasted the callee's deletion and `--erase-within`, and every `erase` left it and exited with 1.

The release lived only in the caller's memory, and was sent only by the turn that ended the work. That was built when a lost release merely wasted room, before deleted data had a deadline.

Three things have changed. An erasure withdraws the object's kept answers, as it does its keys' results. The commit that ends the work puts the release into the caller's outbox. And an attempt that leaves an alarm half done notes its calls in rows, which a turn of the host's own sweeps into the outbox after any commit that may have ended such an alarm (`SpentAnswers`).

An independent callee may never return, because it is half done or has thrown. So it notes its own calls in its log (`OwnCalls`). When its caller releases it, it passes that on through its outbox. Before that, its callees kept their answers for good.

We did not note each call before it leaves, which would cost every message and hook a round trip for each independent call. Nor does a half-done alarm keep an item in the outbox, which would add commits just when callees are overloaded. So an answer can still stay until an erasure:

- The caller's host dies in the middle of an attempt, and no later attempt makes that call.
- It dies between the commit that clears the alarm and the sweep.
- Format 5 has left the answer, or the caller's outbox was half full and the release was lost.

In the first two, no fault but a death within one round trip leaves an answer. Only a commit before every call would close them, or a timer in each callee that asks its callers.

The cost is one more commit for saved work that calls independently, and a read when a half-done alarm changes.

The test is `SpentAnswersTest`, and the scripts are `*-unerasable.js` in `checks/defects/change`.
