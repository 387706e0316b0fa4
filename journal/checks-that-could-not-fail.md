# Checks that could not fail

Several checks in 0476bc1 would have passed a broken system. Most shared one mistake: they said that whatever happened must be
right, and not that anything had to happen. They lasted because planted bugs covered only the promises about safety. Nobody
had planted a bug against progress or against events.

## The simulation judged P5 only after everything had healed

It mended every fault and then demanded a write within 10 s. A system with no failover at all passes that. We planted such a
bug, in which no object is ever served outside its home region, and 200 seeds did not notice it.

`RecoveryWatch` now works out every 100 ms whether P5's conditions hold for each edge, and while they do it writes through that edge.
That alone would have judged little, because most faults ended within 10 s or were followed by another. So in a quarter of the
seeds the faults come in the first 7 s and then stay. The planted bug is found by the third seed.

**The stricter check found a real bug**, in 14 of the first 8,000 seeds. A host that is cut off from all edges, but not from the
stores, keeps its leases. Another host then contests the object, and the owner gives it up if nobody has called it for 2 s. The owner
went by the time of the object's last *use*. But when an object that has subscribers falls idle, the sweep that hibernates it
also marks it as used. With an idle time of 2 s or less it was therefore always in use, and stayed with the unreachable host for as
long as the partition lasted. With the default of a minute, a handover could only be delayed by 2 s. The owner now keeps the time
of the last call apart. `StrandedTest` had this very scenario, but only with the default idle time, and now has both.

## The simulation never produced a `reset`

A shard keeps 4,096 events of each object, and no simulated object had that many. The simulated socket treated any `reset` as an
error, so the code that sends one never ran. We could have made each write emit hundreds of events, but the verdict relies on one
event for each write. Instead a third of the seeds give the shards a limit of five. The verdict checks that a `reset` skips only
events that are gone, and that every event has the number of its place in the final state. A second planted bug leaves the `reset` out.

Simulated clients now also resume from the middle and from beyond the end, date keys in the future, and name a region that does not
exist, since those were [the inputs that no test had varied](wrong-answers.md).

## `NodeLossTest` passed if every call failed

Its socket test allowed any call to fail, as long as the error was truthful. With all 100 failed, the events were an empty list,
which is sorted and has no duplicates. An edge holds a call for as long as P5 lets a failover take, so the test now demands that all
100 succeed, in order.

## `Removal.DEAD_AFTER` had lost its margin

Before a dead node is removed, each of its groups must report a leader, as proof that it has a quorum without that node. The proof
is good only after a leader that needed the node would have stepped down. The constant was 5 s, and its comment gave that reason, but
nothing tied it to the leader's time-out, which is 3 s and lies in another package. It is now a sum:

| Term | Seconds |
|---|--:|
| The node may have lived until its next report was due | 1 |
| A leader without a quorum steps down, and says so | 3.5 |
| The last report that it leads is still believed | 3 |
| Margin | 0.5 |

One test holds the Raft code to its term. Another plays the worst case and asks for the removal every 100 ms; with the old value it
is granted after 5.1 s. The price is that `remove` takes a dead node three seconds later.

## Others of the kind

| Where | What would have passed | Now |
|---|---|---|
| Simulation | A call that a living edge never answers, and a socket that is neither greeted nor refused | Both fail the seed |
| Simulation | An opaque key that expires early, in the seeds whose window is short enough for keys to expire at all | Its age is checked in every seed |
| Torture | A server that refuses every call of one kind, such as all writes over sockets, as long as the probes get through | Each kind that was tried 50 times must succeed once |
| Torture | P5 at an edge through which nothing was probed | It counts as broken |
| System tests | Four assertions about every element of a list that might be empty | The list must not be empty |

None of these found a further bug.

One gap remains in torture. It compares a board's snapshots with its events only up to the first event that no client saw.
