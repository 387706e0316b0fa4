# An alarm's unnamed callee repeated its own named call

- **Found by** a tester.
- **How it showed:** An alarm called a broker independently, without a name. The broker charged a card by a named call, and the alarm then threw. Each further attempt charged again.
- **Cause:** An alarm keeps its keys only for named calls that it has saved. An independent callee is the root of its own transaction, so the alarm never heard of its calls, whose keys follow from the alarm's.
- **Fix:** The first [brought two new bugs](barred-callee-books-twice.md), and that entry has the present one.
- **Test:** `ThrowingAlarmTest`, and `checks/defects/named/unnamed-callee-repeats-its-named-call.js`.
