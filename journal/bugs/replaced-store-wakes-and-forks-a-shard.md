# A replaced store woke beside a restarted peer, and forked its shard

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

The store c froze, and was started elsewhere under its id. b restarted later. In a partition the first c woke beside b, the two elected a leader, and both sides acknowledged writes: `checks/defects/replaced-store-wakes-and-forks-a-shard.js`.

## Cause

[Dismissals](../two-processes-one-id.md) are kept in memory, so b had forgotten that the first c was replaced. And that process had passed its restart gate long before.

## Fix

Saving dismissals would not do, since they go back with the disk, and a peer may never have met the first process. Instead each start of a replica is a numbered *incarnation*, and every Raft message names the newest that its sender knows of each replica. A restarted replica learns them again from the answers that open its gate.
`Incarnations` has the four rules. A process that hears of a newer incarnation of itself goes through its gate again, for which it needs both peers.

The first number is taken from the wall clock, but safety does not depend on that: a peer that knows a higher one says so, and the replica takes the next.

The transport took the process that was connected for the right one. So a replaced process that woke in a partition got its successor dismissed there, and both exited when the partition ended.
A hello now says when its process started, and whether it is *established*: a store has dismissed another process in its favour, or peers have heard it for 10 s.
The later process is never dismissed for having been out of reach, and an established one displaces an earlier one (`IncarnationGuard`). One that was given a running node's id by mistake is dismissed before it is established.
Wrong wall clocks can change which of the two is left, and nothing else.

## Cost

Protocol and speed. Every Raft message grows by about 20 bytes for each replica of the group, learners included. We did not measure the effect. Replicas that restart together need one more round of probes, a quarter of a second.
A process of the earlier version sends no incarnations and is always heeded, so a rolling upgrade works, and the fix holds once it is over.
`Hello` has two new fields, which an older node ignores. It then goes by who came first, as before.

## What remains impossible

A replica that restarts knows only what it is told. If the only peers that it needs are replaced processes, such as the first process of its one partner in a group of two voters, their answers are just those of running peers. Its disk could remember, but it must be able to restart with an old or empty one.
Likewise, if both peers restart on disks that lack a write, and both hear the replaced process instead of its successor, then no voter that they can find has that write. A clone that was made with the machine's memory has the same incarnation.

## Tests

`testing/models/incarnations.pml` forks with `HEED_ANY_PROCESS`, and with each rule taken out. `ReplacedProcessTest` fails without the fix, and `IncarnationsTest` has each rule. The script exited with 0 five times in a row, and so did its control once.
An independent review read the rules against moves and restarts, which the model lacks or bounds, and found no fork. It showed the dismissal of a successor in `IncarnationGuardTest.replacedProcessWakesWhileItsSuccessorIsCutOff_…`, which was an expected failure until that was fixed.
A second independent review tried a successor whose clock is behind: one process is heard at a time, and one is left. A certificate names its id, so a stolen key can displace only its own node. [A race with a new twin](twin-reaches-a-node-without-a-link.md#what-is-open) is still open in a partition.
