# A region that returned kept its clients waiting for longer than its loss had

**Found by** a tester, with five regions of small nodes. `checks/defects/waits/returning-region-keeps-its-clients-waiting.js` now shows it with three nodes of one core.

**How it showed.** The loss of a node cost a write 3.3 s. Its return cost 10.7 and 10.9 s in two runs, though the other regions were serving its clients within 0.6 s.

**The cause.** `/readyz/edge` passed 8 s after the process had started, by a timer. The node had rehearsed for about one second by then, and its replicas had 25 s of log to apply. All 700 calls a second came back to it at once. It took in 250 calls in the next 7 s, and had not caught up until 13 s later.
Its one core went to the serving threads (30 to 45%, the replicas included), the rehearsal (10 to 29%), the compiler, the collector and the heap's pages. We first suspected its host, but that held hardly any objects and was punctual.

**The fix.** The limit of 8 s is for a cluster in which nobody else could serve. A node knows when that is not so, because other hosts tell it that they have many calls for its objects. It then keeps balancers away until it has rehearsed, and while its replicas catch up on full cores. The return then cost 1.0 s, in one run on a busy machine.

**The cost.** Its clients went through another region for 12 s longer. The edge serves any call that reaches it meanwhile.

**What is left.** An edge in a process of its own does not ask who serves its region, and still passes after 8 s.

**The tests.** `WarmUpTest`, in `server`, has the rule. Only the script shows the waits.
