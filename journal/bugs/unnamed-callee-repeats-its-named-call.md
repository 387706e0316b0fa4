# An alarm's unnamed callee repeated its own named call

- **Found by** a tester.
- **How it showed:** An alarm called a broker independently, without a name. The broker charged a card by a named call, and the alarm then threw. Each further attempt charged again.
- **Cause:** An alarm keeps its keys only for named calls that it has saved. An independent callee is the root of its own transaction, so the alarm never heard of its calls, whose keys follow from the alarm's.
- **Fix:** From format 6 on, an alarm's unnamed call bars named calls in all that it leads to. A turn that comes to one answers `ABORTED`. The alarm then saves its own call as if it had a name, and sends it again without the bar.
- **Cost:** Only such calls pay: one commit, and a second run of the callee up to its named call. The alarm keeps that call's first answer, as it does a named one's. So one that throws because the callee has *returned* a refusal has to set the alarm for another time and return. A callee whose alarm has stopped waiting for it makes no named call until it is called again.
- **Test:** `ThrowingAlarmTest`, and `checks/defects/named/unnamed-callee-repeats-its-named-call.js`.

| Option | Verdict |
|---|---|
| The callee's reply says that it has made a named call | Misses an attempt whose reply is lost, if the next throws before it reaches the call |
| Save every unnamed call before it leaves, and strike it out by its reply | A commit for every call, and one that has timed out with other arguments would keep the keys for good |
| The callee announces its call to the alarm | The alarm may no longer be waiting, and a root that is refused starts afresh for ever |
| Bar, and send again | Built |

## A callee that crashes

Another tester found the same double charge below a *named* call. The callee charged, and its host died. Its next run was rejected before it came to the charge, and said that it had changed nothing, so the alarm took new keys. A client's turn saves a notice before its first independent call, but a callee of saved work saved none.

It now saves each such call before that leaves (`OwnCalls`), which costs one commit for each. The tests are `ThrowingAlarmTest.itsCalleeCrashes…` and `named/alarm-repeats-a-named-charge-after-its-callees-crash.js`.
