# A Raft core of our own

## The problem

[JRaft](engine.md) was chosen so that we would not have to write Raft. By 02eea3b8, 2,400 lines adapted it, and they reached 23 of its private members. We had replaced its log, its timer, its flow control, its transfers, its pre-votes and its check of the quorum, and a watchdog restarted its replicators when they hung.
It still took five threads for each group on each node, encoded an entry again for the disk and for each peer, and could not run in a simulation without patching the JVM. Its own code was only 4 µs of a request, so the aim was not to tune it. The aim was a core that can run on any loop, beside the links.

## The design

`raft.core` takes messages, time and the ends of syncs. A flush puts out writes, messages and committed entries. It has no election timer: `Voter` keeps the gate and the timer before it, unchanged.

| Question | Chosen | Instead of |
|---|---|---|
| How is a lost append noticed? | An empty append follows one that is overdue, on the same connection. The follower refuses it if any was lost | A table of open calls with time-outs, checks of delivery and a watchdog. One rule replaces the three |
| How is a reply matched to its call? | The call's id is the time of sending, counted from a random number. It shows the start, the order and the round trip | An entry in a map for each call |
| What does a heartbeat commit? | It names the last entry that the follower has acknowledged, and the follower checks that | Trusting the leader's count, as etcd does. Any restart here may be from an old disk |
| Who waits for a vote to be saved? | Nothing at all leaves the core meanwhile | Sending requests for votes first, which saves one sync in an election and needs a rule for each kind of message |
| What about the gate's files, salvage and lending, which wait for the disk? | The replica goes aside: another thread does the work, and only that replica's tasks wait | Making each of them asynchronous. They are rare, and their order is what the models check |
| How do entries reach the machine? | A queue without a lock. What is not in it is read from the log, on the machine's loop | Asking the raft loop for more, which would wake it for every batch |
| In what form are votes and checkpoints? | The one that they had. It is a line of text, and three small messages | A new form with readers for the old. It would gain nothing, and the map's replica must [still write the old](stopping-to-upgrade.md) |

Three things behave differently.

- **No replica applies beyond its own synced log.** A leader used to answer once both followers had an entry. Now a slow disk of its own delays it, until it hands over after two seconds. In return a table or a checkpoint is never ahead of its log, and the note of what is committed never passes the synced end.
- **A move that is called off costs no election.** JRaft could only give up on a newcomer by stepping down.
- **A replica counts as emptied until its floor is synced,** and not just in memory.

## How it is tested

Fourteen transcripts show every message and write of a short story. `StormTest` plays 200 seeds of loss, repetition, reordering, lagging disks, crashes and changes of voters, and checks invariants against the disks rather than the replicas' word. It replaces ten rules by constants, one at a time, and each is caught.
It does not reliably build the case in which an earlier term's entry is committed by counting, so a transcript covers that rule. Old and empty disks are the gate's matter, and the group tests and the schedules cover them.

The simulation of the whole cluster also plays some 500 of its storms with the core in place of its fake log, under the same faults and oracles. There it has the real election timer, but no gate and no checkpoints.

The group tests and the schedules kept their workloads, seeds and limits. The schedules now watch the core's methods where they watched JRaft's. JRaft's locks were where they switched threads, so they now also switch before each task of a replica and each step of its applier.

One group test failed on the way. A replica that had failed on a full disk checked the disk only once it ran again, so an edge that asked in between was not told. The check now begins at the failure.

## What it gains

Three nodes ran in one JVM, 30, 80 and 150 ms apart, with real disks and messages that were encoded and parsed but crossed no socket. Six groups took 250 entries of 2 KB a second each, in an open loop, and their machines did nothing. CPU is that of all threads but the compiler's, for all three replicas and the driver, over 8 s.

| Three pairs of runs, each pair side by side | µs for an entry | Wake-ups | Garbage, kB | Threads | p50, ms |
|---|--:|--:|--:|--:|--:|
| JRaft | 510; 495; 500 | 15.9 to 16.3 | 55 to 56 | 150 to 156 | 31.7 to 31.8 |
| The core | 442; 432; 439 | 17.0 to 17.3 | 32 | 87 to 89 | 32.0 to 32.1 |

That is an eighth less, on the same files, and on a machine that other work kept full. **The core wakes more threads than JRaft did,** and a commit took 0.3 ms longer there. JRaft's adapters sent on the proposer's thread and acknowledged on the log's, where now both pass through the raft loop.
With a log that synced every append at once, the core gained nothing: 606 µs beside 623, with 22 wake-ups, in one pair on a quieter machine. So the gain needs the lazy syncs. No request of `peak` has been timed with it.

## What has been run

| | |
|---|---|
| Passed, before the flat commits were merged | the 235 tests of `raft`'s groups and parts; `SchedulesTest`; torture's `FixedSeedsTest` and `SlowDisksTest`, and five planted bugs; 2,500 seeds of `StormTest` |
| Passed, with the flat commits | the other three planted bugs; the nodes' start on all seven sets of old data; the simulation's storms on the core |
| Checked by hand | All 69 checkpoints and 132 votes of the old data open. JRaft's own reader accepts each list of files as this build writes it again |
| Passed, once it was in main with the overwritten log | the whole suite but for one lint warning and one planted bug of the log's; `checks/upgrade.js` with `habit` from 02eea3b8, so a node can go back before the commit point |

Seed 910010 of the schedules had failed with it, [through a fault of the check](bugs/schedule-demands-progress-past-a-lost-floor.md). The core has since [moved to the links' thread](replication-loop.md).

A tree that was built before this change needs a clean build. Otherwise two deleted files under `META-INF/services` stay in the jar, and halt a node as it reads its log.

## Two gaps that a reader found

A replica kept its request for pre-votes when it followed a leader again. A grant that was slow to leave then made it stand, and deposed that leader. The election timer in front of the core hid this unless the leader fell silent once more. It now forgets the request, and the transcript `late-pre-vote` shows that.

The word to stand that travels right behind the last entries had no model. `handover.pml` finds no fault in it. It does show that a word which arrives after its hand-over was called off can cost an election, as [was known](slow-leaders.md#the-cost).
