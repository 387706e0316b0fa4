# A call between busy objects times out without any fault

This bug is open.

## How it showed

A second reader found that a time-out no longer failed a bank storm without faults. With [that rule](../checking-atomic-calls.md#a-queue-is-no-deadlock) back, the storm's 200 seeds pass, also 5 and 15, which had once broken it.
Which change made those two pass is not known, and it may only have shifted their timing. Of 216 calm seeds tried between 5 and 2,000, two break the rule: 1115 and 1355.
Both pass every other check, so nothing is lost, applied twice or stuck.

## The cause

This is read from traces of the calls and replies. An object serves one transaction at a time and stays taken while that waits for its callees. A turn that loses a conflict starts again, and those behind it wait on.

- In seed 1115, the call `t64.0` waits 4.5 s for `bank.4`, and its caller catches the time-out. Meanwhile that account takes part in two other transactions, and starts its own turn `t66` three times, since two attempts are aborted. The third takes over 2 s.
- In seed 1355, the client's request `t30` queues at `bank.3` for 9.2 of its 9.5 s. Four of those go to `t26`, which is aborted once and then times out itself. The retry of `t30` succeeds.

Neither is a deadlock. Dating a turn by its request's arrival, and not by its first call, made it worse: 6 of 120 calm seeds broke the rule in place of 1. Clients' requests are served in the order of their arrival, so another order would give the time-out to another request. Shorter locks would help, but that is work on speed.

Six more traces showed the same: eight to eleven transfers arrive at once at five accounts, and each takes one to five seconds. These were tried on the first 400 calm seeds, of which 3 broke a rule before:

| Change | Seeds that broke a rule |
|---|---|
| A turn [does not start over](turn-that-starts-over-never-fits.md) for a callee's independent call. This is kept | 4 |
| The first, and a turn that has queued for over 4 s counts as older by the excess | 2 |
| The first, and an older call waits 0.6 s before it aborts a lock's holder | 3 |
| The first, and it waits as long before it aborts a turn that waits for a call | 76 |

The first three do not differ from chance. The last suggests trying the opposite: a turn that holds nothing but its own object, and has long waited for its first call, could let younger calls pass.

## Tests

`BankStormTest.withoutAnyFault_noCallTimesOut_expectedToFail` plays calm seeds until one breaks the rule, and demands every other check of each. It used to name one seed and its transfers.
The test first used seed 1355, which stopped breaking the rule when the new data path changed the timing. Seed 540 was then the first calm seed from 5 on that broke it. It stopped doing so once [a method that has timed out let others pass](../late-hosts.md), and 1355 was again the first. An hour later other transfers timed out in it, so the test now makes that search itself.
Seed 1115 breaks it at 56c454a7, but no longer with the changes up to 0ee33212. Those were not aimed at this bug, and have probably only shifted its timing.

The search used to run in parallel over all seeds up to 10,000, so the seeds that it met depended on the machine's cores. It now plays a hundred at a time, in order.
On seven cores it had met seed 8250 of a24f3ed5, in which the transfer `t51` got no final answer at all, without any fault. That was [another bug](turn-that-starts-over-never-fits.md), which is mended.
