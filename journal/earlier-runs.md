# Earlier runs

These runs checked [the promises](../docs/guarantees.md) at commits before d105f5d5. **None of the figures is of the present version.**
[The runs of the check from outside](outside-runs.md) are newer, and [bugs/](bugs) has the bugs that were fixed since.

## Torture, the simulation and schedules

At commit cbdee7d, on virtual machines with 8 cores. Each run was made once.

- **Torture** passed seeds 1 to 20, and seeds 21 to 28 with security on. `rolling-restart,join,drain` with security on passed too, and so did the floods.
- **The simulation** passed with `-Dseeds=24000`, and its storm of messages between objects with 4,000 seeds.
- **Schedules**, seeds 1 to 1,000, ran at 10bbfed, which has the same replication code. They lost no write and gave no wrong answer.
  **Two failed a check of progress.** In seed 76 a group acknowledged nothing for 30 s: its only quorum included a replica that was behind, at the end of an overfull link of about 0.5 MB/s.
  P5 allows that wait, but the check did not. Seed 135 showed [a bug in the check](bugs/catch-up-check-used-the-present-speed.md), which is fixed.

The runs just before these failed twice, and both causes are fixed. In torture, the JDK's WebSocket client lost bytes that followed the upgrade, so the edge now [waits for such a client](bugs/jdk-socket-gets-a-wrong-event.md).
In the simulation, a replaced owner reported a gap between messages that was not there.

## Checked from outside

This earlier check shared no code with Tenure or its tests. It followed [the runbook](../docs/runbook.md) on three virtual machines with 4 cores, 30, 80 and 110 ms apart, with all security on and without systemd. A client of its own, which is not in this repository, sent about
2,700 requests/s over HTTP/1.1, HTTP/2 and sockets, and repeated slow writes at other edges every second. Its objects kept their whole histories, and every answer was compared with those. The checker was tried on sixteen kinds of corrupted record, and has caught each kind.

At `10bbfed` it ran once, for ten minutes, with 830,000 writes and 550,000 reads on 20,000 objects, while objects were moved 3,063 times. The faults were crashes, freezes, partial and one-way partitions, isolated regions, an old disk, empty disks,
a restart while a region was lost, a flood, and a power loss of one node and then of all three. Some overlapped.

| Promise | Result |
|---|---|
| P0 | Kept. In 167,000 logged turns, no instance ran after a later one had begun |
| P1, P6 | Kept. No acknowledged write was lost, and no read or event showed an unsaved one |
| P2, P3 | Kept. Every answer fitted its object's history and real time, and no epoch went back or had two owners |
| P4 | Kept. No write was applied twice, repeats got the first result, and `applied: "no"` was never wrong |
| P5 | Kept for single crashes, freezes, partitions and a lost region, with waits of 2.0 to 5.6 s. **Broken** twice [after restarts](bugs/restarted-host-is-chosen-too-early.md), with waits of up to 19.6 s. Also **broken** during a flood of 20 s that asked for more CPU than there was: writes to other objects were refused for up to 22 s |
| Events and sockets | Kept. 900,000 events arrived without gap or repeat, each socket's calls applied in order, and sockets closed only with their edge |
| Messages, calls, alarms and effects | Kept. 64,000 messages arrived or came back once and in order, 13,000 calls applied once, and 40,000 alarms and 24,000 effects' results took effect once |
| Backup and restore | Kept. A backup during which a node crashed had every write that was acknowledged before it. After the restore, epochs were higher, keys were remembered exactly if their writes were, and sockets were reset |

The P5 row leaves out the waits on one HTTP/2 connection, which the client's library had stopped writing to.

Three earlier rounds had a fourth node, and gave no wrong answer either. Those at `7bb5506` and `b0876c0` found that a read of an existing object could run on empty state beside its owner, though its answer was never sent. That is fixed.
The one at `61f4554` added short freezes and cuts, crashes during a refill, a full disk, and a restart of both survivors of a lost region, and kept every promise.

A last round, at `23c3a10`, was cut short when one machine was lost for good, six seconds before another's disk was emptied on purpose. That is more than is promised, and the cluster stopped, as it should. After `./tenure vouch` on both
remaining nodes, none of the 270,000 applied writes contradicted an answer, and none that had been acknowledged was missing. Once in that round, while a region was cut off, `GET /v1/admin/objects` gave an object's old home just after its move had been answered with 200.
That has [since been fixed](bugs/deposed-leader-answers-an-operator.md).

## Torture and storms at f6d5168 and before

At commit f6d5168, on virtual machines with 8 cores: two torture runs at a time on each, and a storm alone. Each run was made once. Half of
the runs had three loops for objects and three for clients (`--threads 3`), and the rest one of each.

**Torture**, seeds 1 to 20, the even ones with three loops: 200 faults of all 28 kinds that are drawn, 1.81 million calls, and no
promise broken. Where P5 applies, the longest that a write waited was 4.4 s. Where it does not, and a wait was timed, the longest
was 9.4 s, in a one-way partition. `--objects 1 --faults hot-flood,flood,big-room` passed too, for seed 1, and for seed 3 with three
loops. No node was dismissed as a twin, and none halted. Torture's load is light: the next section times failovers under a heavy one.

At c01d31c, seeds 21 to 29 passed too, with 90 faults and a longest wait of 5.4 s. So did the floods, `rolling-restart,join,drain`, and a storm, whose last object was back after 4.2 s.

**[On separate machines](#torture-on-separate-machines)**, at the earlier commit 156084f, with three loops: all six lost power at once, three times with quick
disks and three times with slow ones, and nothing acknowledged was lost. A region was destroyed, and the longest wait at the other
edges was 4.0 s. With syncs turned off, the same power cut lost writes, and the checks said so.

**Planted bugs.** Torture names the expected promises for each of the five, as part of `./tenure test`.

**The storm**: a host with 30,000 active objects dies silently, and all are written at once. The promise of 10 s held, and our
aim of 3 s was missed: the tenancy alone then took 2.5 s to end.

| Loops | First write | Half | Last | Claims per object | Redirects per request | Other objects' p99, before and during |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 2.7 s | 3.7 s | 4.8 s | 1.00 | 0.00 | 48 and 163 ms |
| 1 | 2.7 s | 3.7 s | 4.8 s | 1.00 | 0.00 | 47 and 178 ms |
| 3 | 2.5 s | 3.6 s | 5.1 s | 1.00 | 0.00 | 59 and 249 ms |
| 3 | 2.6 s | 3.6 s | 4.9 s | 1.00 | 0.00 | 45 and 186 ms |

At 156084f, on other machines, the last write came after 4.1 to 4.3 s. So we ran more storms on these, with one loop. Commit cbbf352, which is
five after that one, took 4.3, 4.4 and 4.6 s, and this one 4.2, 4.5, 4.7, 4.8 and 4.9 s. It may be a little slower; so few runs cannot tell.

## Torture on separate machines

Measured at commit ead2ada, on virtual machines. Each region had two with 2 cores: a store with a coordinator, and a host
with an edge. The network delayed packets to make round trips of 30 (a-b), 80 (a-c) and 150 ms (b-c). Nodes ran with
`--partitions 3 --checkpoint-bytes 1000000 --repair-after 20s`. A further machine, near every edge, ran `record --objects 6`,
which is about 1,000 calls a second. Each run had a new cluster, and was made once.

To cut the power is to kill the processes without closing a connection, and drop every write that was not synced. To destroy
a region is to drop its packets to and from the others while clients still reach it, and delete its machines 12 s later.

| Run | Faults | Longest wait for a write |
|---|---|---|
| Blackout | all six machines lose power at once, five times, and are started 3 s later | 8.5 s, so about 5 s from the start |
| In turn | a, b and c each lose power for 12 s; then the three stores, one after another, while hosts and edges live | 5.1 s at the other edges; 8.4 s for the stores, which were off for up to 5 s |
| Region | a is destroyed | 5.5 s at b and c |
| Two regions | there is a fourth region, d (80, 80 and 150 ms away); a is destroyed, and 54 s later b | 6.5 s and 6.4 s at c and d |
| Control | one blackout, with `fsync`, `fdatasync` and `sync_file_range` made to do nothing by `LD_PRELOAD` | |

In the run with four regions, `/v1/admin/shards` showed all eleven groups on b, c and d 33 s after a was cut off, 20 of which
are `--repair-after`. Nobody helped. Every check held in all runs but the control:

| Checks | Blackout | In turn | Region | Two regions | Control (broken) |
|---|--:|--:|--:|--:|--:|
| Contract (one a call) | 161,704 | 123,987 | 39,526 | 103,396 | 0 of 39,084 |
| P0 One copy | 233,636 | 180,069 | 62,021 | 161,767 | **3** of 58,430 |
| P1 Saved | 29,065 | 23,496 | 7,727 | 17,985 | **4,962** of 11,281 |
| P2 Linearizable | 267,320 | 208,284 | 71,805 | 173,706 | **7,208** of 65,563 |
| P3 Fenced | 53,146 | 42,337 | 14,242 | 35,445 | **1,586** of 13,240 |
| P4 At most once | 122,742 | 96,933 | 32,089 | 77,750 | **142** of 28,841 |
| P5 Back in 10 s | | | 12 | 16 | |
| Events in order | 323,408 | 245,621 | 67,112 | 155,198 | **1,966** of 67,357 |
| Sockets | 20,762 | 16,284 | 4,578 | 7,494 | 0 of 4,934 |

The log and the tables have been rewritten since. So at commit 156084f we repeated some of these, once each, with
`--host-threads 3 --edge-threads 3`:

| Run | Calls | Longest wait for a write | Checks |
|---|--:|--:|---|
| Blackout, three times | 128,021 | 7.8 s | all held |
| The same on slow disks, where a store's sync took 40 to 55 ms | 138,141 | 8.5 s | all held |
| Region | 50,431 | 4.0 s | all held |
| Control | 47,315 | | P0 to P4, events and the contract broken; P1 in **4,936** of 16,745 |

Not tried here: real hardware; a missing sync of a folder, since on these disks any sync saves all new names; packet loss, or packets of ordinary size (the
MTU was 60,000); large shards to rebuild; P6. The machines' speeds vary by up to a factor of two, so take the times as examples.

## Failover under heavy load

When the survivors had no cores to spare, P5 was broken. We measured it with all servers on 24 cores of one machine: an EPYC for `f6d5168`, and a Xeon for the later `ec2bb6d`. No answer was wrong.

| Lost | Requests/s | The last object was back after, at `f6d5168` | At `ec2bb6d` | P5 |
|---|--:|---|---|---|
| A host with 33,000 active objects | 100,000 | 6.6, 6.9 and 7.9 s | 5.0, 5.6 and 5.8 s | kept |
| A region with 167,000 | 50,000 | 7.8 and 8.3 s; 10.04 on the Xeon | 10.4, 10.4 and 12.2 s | kept on the EPYC, **broken** on the Xeon |
| The same region | 100,000 | 13.0, 14.1 and 15.1 s; 13.2 on the Xeon | 10.8, 13.5 and 15.3 s | **broken** |

Leases by share and shorter timers later took about 1.7 s off at 50,000. At 100,000, on slower machines, a region's last object took 10.6 to 21.1 s at `8f65d44` and `61f4554`, where `0476bc1` took 14.6 to 23.9.
Meanwhile the other objects waited longer than before: their p99 was 8 to 13 s in undisturbed runs, against 2 to 3 s. The cause has [since been fixed](bugs/failover-starves-untouched-objects.md), but these runs were not repeated.

A survivor with two thirds of the cores that it needed had its last object back, shortly before `92d0701`, after 9.2 to 13.1 s, where `0476bc1` took 14 to 20.

At 50,000 the servers took 15 to 18 of those cores. At 100,000 they took 18 to 21, and writes were queueing before anything died. One host inherited the whole region
there, and its loops were full. At `ec2bb6d`, on separate machines that were half busy with 400,000 requests/s, it was kept: 5.6 s for a node, and 8.5 s for a region with 400,000 active objects.
On a thousand small ones whose edges were full, a region's loss broke it, and 3% of the requests failed. See [sizing](../docs/sizing.md). P5 was also kept in every [torture run](#torture-the-simulation-and-schedules) above, where the load is light.

## The runs of 6 January 2027

| What | Commit | Result |
|---|---|---|
| Schedules 1 to 313, all but five | dd5394fe | 142 and 288 failed through [an error of the checks](bugs/schedules-judged-groups-that-nobody-could-use.md), and 184 showed [a needless wait](bugs/refilled-replica-still-counts-as-emptied.md) |
| 307 schedules from 301 on | f2a5d4d2 | 366 showed [a move that never ended](bugs/partial-voters-outrun-every-leader.md) |
| 128 schedules from 1 on | 7e79467f | 25 showed that the first fix for that was wrong |
| 273 schedules from 1 on | 14826789 | All passed. Any change of timing gives a seed another run, so that does not prove the fixes |
| The 113 scripts of the bugs known at d105f5d5, once each and without their controls | 70 at 5014981a, 43 at 14826789 | 109 passed, and the two expected failures failed. `moved-object-needs-its-old-shard` did not set up, and [its replacement](bugs/moved-object-needs-its-old-shard.md) passes. `cycle-call-is-applied-afterwards` got no cycle on a busy machine, and so gave no verdict; in three more runs it set up, and passed |
| `.ci/run`, beside other load that kept over a hundred threads ready on 32 cores | 577f0f44 | Failed. `BurstTest` was refused calls, and in two cases of `PlantedBugsTest` the nodes turned ready and were not so a moment later. These tests need cores that nothing else uses |
| `.ci/run`, on a machine that did little else | dd5394fe, 43dcd958 | Passed, in 16 and 15 minutes |
| The simulation with 24,000 seeds | 6a8d461e | Stopped for lack of time after six of its ten parts, with no promise broken |
| 595 schedules from 3001 on | 150 at 0af846fa, the rest at 5053877c | Passed |
| 594 more schedules | 5053877c | Passed. Two others failed: 3406 through [an error of the check](bugs/schedules-allow-no-time-for-a-large-checkpoint.md), and 3600 [for want of open files](bugs/schedule-runs-out-of-open-files.md). Both causes are fixed |
| `.ci/run` on two cores | shortly before 0af846fa | It ended in the torture module, with [one failure](bugs/queued-call-is-sent-again-and-refused.md). That test failed again after the first fix, and passed once after the second. The system tests have not run on two cores |
| `.ci/run` on 18 shared cores | 5053877c | Failed. A thread that `ReloadTest` has stopped on purpose threw into the wait of another test. It now has a handler of its own |
| The simulation with 24,000 new seeds, 500,001 to 524,000, and as many of its nine other kinds as `-Dseeds=24000` takes, each from 500,000 after its first | 65f5cc67 | All 54,480 runs passed. A loop called `Simulation.run`, so the rare paths were not counted. The storm of messages between objects was not run |
| The 113 scripts of the bugs known at d105f5d5, once each and without their controls | 42b84fa3 | 111 passed, and the two expected failures failed. The later fixes of the edge, the parser, rehearsals, restores and drains are not covered |
| `.ci/run` on 12 cores | shortly before 028abee4 | Passed, in 41 minutes |
| 25 schedules, and 12 by a tester, most with forgetful disks and `vouch` | shortly after 6bf1f513 | Passed |
| `emptied-coordinators-found-a-second-cluster`, on three overloaded cores | shortly after 6bf1f513 | Failed once, since a seed refused connections for 60 s. Its log was lost, so the cause is not known. It passed in two later runs |
| `.ci/run` on 32 cores | 3cbbdd30 | Failed, in [one case of `DevTest`](bugs/restart-on-other-ports-leaves-a-node-unheard.md) |
