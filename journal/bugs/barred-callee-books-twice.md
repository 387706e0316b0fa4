# An alarm's callee booked twice, and another left its alarm stuck

- **Found by** a tester. No release had either.
- **How it showed:** Ten alarms called one office by unnamed independent calls. It numbered an invoice, booked it by an unnamed call and charged by a named one, and the ledger got 19 entries. Another alarm's callee returned false after its named charge was rejected, and the alarm got that answer for ever.
- **Cause:** The first fix of [an older bug](unnamed-callee-repeats-its-named-call.md) barred named calls below an alarm's unnamed one. A callee that came to one was aborted, although its earlier calls had been applied, and other turns ran before it was called again. The alarm then knew only that a named call had been wanted, and not whether it had been applied.
- **Fix:** Nothing is barred. From format 6 on, an alarm saves every independent call that may write as one in doubt, before it leaves. The answer says whether a named call below it may have been applied, and the callee's record keeps that. If none may, the call is struck out. The alarm keeps its keys while any call is in doubt. An independent callee keeps the same list, and answers by it.
- **Cost:** One commit before each new unnamed call of an alarm. The first shares that of the alarm's key.
- **Test:** `AlarmsCalleeTest`, and in `checks/defects/named/`, `alarms-callee-books-twice-without-any-fault.js` and `alarm-is-stuck-for-good-after-its-callees-named-call-was-rejected.js`.

## What is left

An unnamed call that got no answer stays in doubt if it is never repeated. That happens if its arguments change, or if a callee catches its timeout and returns. The alarm then keeps its keys, although no named call may exist. One that throws until an unnamed call *returns* something else never ends, unless it sets itself for another time and returns. 0.4.0 gave it new keys. `AlarmsCalleeTest` has an expected failure.

| Option | Verdict |
|---|---|
| Only an answer can put an unnamed call in doubt | Charges twice if the answer is lost and the next attempt throws before the call |
| The callee waits while the alarm saves that a named call is coming | Exact only if the callee gives up, half done, whenever the alarm has stopped waiting |
| The alarm asks the callee about a call in doubt | Exact if the question bars late copies and is passed down. Not built |
