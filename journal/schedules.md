# Testing replication under seeded schedules

## The problem

Version 0476bc1 lost acknowledged writes when replicas moved, and no test noticed. Each kind of test left out one ingredient. The model of the
restart gate had no change of voters. The simulation replaced Raft with a perfect log. The tests of the `raft` package ran JRaft, but handed it
placements that the test's author had thought of, and never the planner's. Torture ran everything, but let the cluster recover after each fault,
and played drains only on request. The defects needed a move, a replica that had missed it, and a crash, all at once.

So we wanted the real code, from the coordinator down to the files, under thousands of random schedules of overlapping faults.

## How to run many nodes cheaply

The server's timers are seconds long, and the interesting stories take a minute or more. We considered three ways.

| Way | For | Against |
|---|---|---|
| Real threads and real time, over a network in memory | little to build | a schedule takes minutes; a busy machine misses deadlines; a failure cannot be replayed; a thread cannot be killed or paused |
| The same, with every timer divided by a scale | some times quicker | JRaft has its own clocks; the faster the scale, the sooner a busy machine fails; still no replay |
| Virtual threads on one real thread, in simulated time | costs only the processor's time; replays; deadlines cannot be missed; a crash is just never running those threads again | reaches into the JDK |

We built only the third. JRaft, Netty and the server create threads in five places, and read clocks in many. Copies of those classes are patched with the JDK's class-file
API before a run, and the server's sources have no seam for it. That had a second benefit: the same harness runs against the code before and after the fix.

Each schedule gets a JVM of its own. That costs the warm-up each time, but a seed then does the same alone as among others, and nothing has to be cleaned up after a kill.

Because Netty's channels are replaced and not our transport, a node is started through `main` with ordinary flags. The harness knows four things about the server: its command line,
its admin paths, the `Machine` interface and the cluster map. It does not know about placements, reports or the gate, so it cannot share their mistakes.

A schedule of 250 simulated seconds took 11 to 15 s on a busy 32-core machine, and 26 s on average on the machines of the long run below. A profile showed no hot spot.
Of eight seeds that we ran twice on one build, seven gave the same trace, apart from the names of temporary folders. The eighth diverged after 229 simulated seconds, and we have not found out why.
RocksDB is the suspect: its threads and clocks are real, although we wait for its threads before each checkpoint.

## Faults must be crowded

The first generator drew independent faults at random times, from a mix that differed by seed. In 60 schedules of the old code, with 723 changes of voters, it found nothing:
a group recovers within a second or two, so the second fault nearly always met a healthy group. We added three general habits, none of which knows of a particular defect.

- A **volley** starts several faults within half a second, and a new fault may end an old one at the same instant.
- An **ambush** waits for an election, a move, a joint configuration or a transfer to begin.
- A **reversal** ends the present faults and strikes the voters that are up to date, preferably in a group where another voter has missed a change of voters.

With those and a second round, the next 60 schedules left a group down for good twice, and the first lost write came soon after.

## What it finds in the old code

These are seeds 1 to 1,000 against 69de407, which is 0476bc1 with its classes renamed. The log has results for 989 of them, and 48 failed. The generator did not yet have `full-links`.

| Defect | Schedules | How we know |
|---|--:|---|
| `lost-writes-after-a-move` | 5 | We read each trace. A node that had deleted its replica opens an empty one, and a voter whose disk has forgotten is let in on its word |
| `no-leader-after-a-missed-move` | 20 | Two voters are fit to serve and elect nobody, and one of them has not applied the last change of voters. A script sorted these |
| No leader, though all voters are up and connected | 19 | Not traced one by one. Those that we read in earlier runs were the missed move again, and the floor that is described below |
| No leader with two voters fit to serve, otherwise | 3 | Not traced |
| A voter that stays behind for minutes | 1 | It had been cut off while it led a busy group, as in `cut-off-leader-returns-slowly` |
| `stale-read-after-cancelled-drains` | **0** | It has the same cause as the first, but needs two moves that one voter misses, two crashes and two cancelled drains. 50 more seeds with only cuts, drains and crashes missed it too |
| The three `refill` defects | **0** | Tables here have a few megabytes at most, and a quiet minute is rare |
| `full-links-depose-leaders` | 0, and then 6 of 6 | See below. The six were run with `--faults full-links` |

So a thousand such schedules find a defect that needs about four things to coincide, and not one that needs seven.

## Rounds that go deeper

Each schedule now has a third round, which gives up some freedom in order to stay with one group.

- In a **siege**, one voter is put behind, and the others all get one kind of fault, drawn from the mix. After 10 to 20 s every fault ends, and the voters that are up to date are struck for up to 80 s.
- In a **recovery**, a group is given a few megabytes that stay. One voter is put out of action, and then has the rest of the round to catch up, over slow links and perhaps under load or between pauses.

| Old code, rounds of one kind only | Schedules | Found |
|---|--:|---|
| Sieges, with the usual mix of faults | 1,044 | the stale read in 2 (seeds 398 and 416, in which no disk is harmed), and a lost write after a disk fault in 1 |
| Sieges, with only drains and crashes in the mix | 142 | the stale read in 4 |
| Recoveries | 40 | 6 voters that never caught up. Five were offered one checkpoint after another: two under load, and three between pauses. The sixth was offered none, and we did not trace it |

The new code passes those recoveries, and the four sieges with only drains and crashes. `refill-with-a-slow-disk` is still out of reach, because RocksDB's reads take no simulated time.

**The generator was not wholly unled.** Our first sieges missed the stale read in 179 schedules with only drains and crashes. We then scripted the known defect in the harness, and saw that we had misunderstood it. The drained stores come back as
*learners* of the directory, which the coordinator seats only after half a minute, and the outages of a reversal ended within 25 s. The general lesson is that faults must outlast every timer of the system. The generator still knows nothing of learners.

**Two checks asked for the impossible**, as the first 360 schedules with three rounds showed.

- `no-catch-up` allowed a minute, whatever there was to send. In seed 234 that was 26 MB over 355 KiB/s, and the replica needed 94 s. The minute is now extended if half of the link could not carry a peer's logs and checkpoints in it.
  That has a price: of the six recoveries that failed on the old code, five still do.
- `leader-deposed` fired in seed 310 when a leader added a replica again that had raised its term just as it was cut off. Raft must change terms then, and it took about a second. The check now allows for a non-voter with a higher term.

## What it found in the new code

**A floor that no voter has.** A leader sent some entries to a learner alone, and its disk was then rolled back. The three voters restarted. Their gates heard the learner too, and
took its log as the floor below which they would back no candidate. The learner cannot stand, so the group stayed down with every node up. It took 42 seeds. The floor now comes only from voters.

**A backlog that outlives its leader.** With `full-links`, five of seeds 1 to 1,000 at 9fb31a0 acknowledged nothing for over 30 s. A leader took up to 32 MB of proposals however slow its links were, and its successor had
to send them all before it could commit. A log that is two seconds late with over a megabyte waiting now takes no more, and four of the five pass. [What still failed](earlier-runs.md#torture-the-simulation-and-schedules) is listed with the results.

### Two retired replicas come back

We found this one by reading, while deciding what the fault model should allow, and confirmed it with a hand-written scenario. C misses two moves, A to A2 and B to B2. Later the disks of A and B are
both rolled back to before the moves, and neither reaches a coordinator at once. Their saved maps still list them. A, B and C hear each other, agree, and elect a second leader.

By the letter of assumption 2 that was allowed, since every write that A and B forgot had been copied again. What both forgot was their retirement, which is never copied. A replica now ignores
peers that its map has retired, which ends the story if C has the current map. If nobody among the three has it, they cannot tell their cluster from the real one. So the assumption now says that a rolled-back disk
counts as forgetful until its node has heard the current map, and the schedules keep to that.

## The rule for disks, which we narrowed twice

The gate has [since been fixed](bugs/two-old-disks-erase-the-third.md), and the rule is wide again: any disk may forget while a good copy is left.

At first a second disk of a group could forget as soon as the group had committed a new entry, since the whole log is then on two disks again. That is more than assumption 2 promises: the first disk may
still be empty, so nothing has been copied again. We changed the default to wait until it is refilled or replaced, and kept the first rule as `--disk-rule committed`. The second narrowing is the one above.

**Under the first rule, the new code did lose a write:** seed 130, at 56ff2a9. Voter A was rolled back. Before it had been refilled, voter B was rolled back too, and four seconds later so was C, a former voter. All three
had the old voters in their logs, and elected a leader. That is three forgetful disks at once, and outside the assumption both as it was and as it is. It is not fixed, and no protocol could tell those three from the group as it once was.

## Wrong guesses in the harness

- We thought that a killed node could simply be forgotten. Its files stayed open, since no kernel closed them, and one schedule ran out of file descriptors. They are now closed when its folder is replaced.
  In a schedule of nothing but crashes, the peak fell from 2,302 descriptors to 628. The server itself had no leak that we could see.
- We thought that every clock had been replaced, but [method references had not](full-links.md#appends-that-were-late-and-not-lost).
- We thought that slow links and bursts, drawn separately, would fill links often enough. They seldom did: 13 seeds with only those two did not depose one leader of the old code. `full-links` now sends a group more than its links carry.
- That fault then deposed leaders of the new code too, in 10 of 13 seeds. The simulated network was to blame: on a full route the busiest connection always won, so the one with the heartbeats starved. Connections now take turns, a segment each,
  as they roughly do under TCP. The old code then failed 6 of 6 such seeds, and the new code none of 12.
- The first check of progress demanded nothing of replicas that had restarted, so a gate that never opens showed only at the end of a round. It now also demands progress when all voters are up and connected.
- SIGTERM can come before a node has installed its shutdown hook. The exit code is then 143, and that is no failure.
