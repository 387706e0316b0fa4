# All heirs gave up their objects because the leader was slow

**Found by** a witness [at full size](../full-size-again.md#the-answers), where one object of a frozen region took no write for 13.4 s. 0.4.0 has the rule that caused a part of that wait. **The rest is open.**

## The trace

Times are seconds after region c froze. They come from the witness's history, and from the nodes' logs, counters and spans.

| | |
|--:|---|
| −20 | b-hs-2 thaws from the run's first fault. It has its own shard's lead back at −5, and has caught up with shard 16 at −3 |
| 2.1 | Shard 16's lead goes to b-hs-2, since its objects go to b. That machine is taking its own objects back, and is 90% busy. Its serving threads wait for a core for longer than they run |
| 7.0 | The object takes its first writes, on b-hs-3. The 13.4 s begin here, and not at the freeze |
| 7 to 12 | Few calls to the shard are answered on any host, and this object's are not. The record does not say what each waited for |
| 12.4 | All five hosts give up their tenancies within 0.4 s, with 87,000 objects: "Shard 16 keeps answering too late". b-hs-2's own host is among them |
| 12.4 to 18 | They take the objects over again through the same leader, and traced calls take 4 to 6 s |
| 18.1 to 20.4 | The object's waiting writes are answered, by b-hs-2 |

## The cause

`LateRenewals` takes late answers for a sign that this host is too far from the shard, unless the leader reports slow commits. But a commit is timed from its proposal, and leaves out the wait in the leader's inbox.
That wait was not recorded. We infer it: answers took over 1.1 s even within the leader's process, while commits took under 0.75 s, or else the log would name them.

## The fix

The leader also reports how long messages wait for it. If that and the commit take two thirds of a tenancy, and a new tenancy would be no longer, the host keeps its objects. It runs no turn while its tenancy has lapsed, as before, and so the queue can drain.
A leader or host of 0.4.0 behaves as before.

## What is open

That spares the second takeover, which was 5.6 s of the wait. It has not run at full size, and no real process here has had such a queue.
The lead still goes to a stand-in before anybody has timed its errands, and b-hs-2 never handed it on. We could not tell from the record why not.

## The test

`SlowCommitsTest.batchesQueueAtTheLeaderForSeconds_theObjectKeepsItsLease`.
