# The engine: JRaft on our transport

## The problem

A node holds 10 to 20 Raft groups, perhaps on one core, with up to 150 ms between replicas. A commit should cost one round
trip, a lost leader should be replaced in about two seconds every time, and a failing disk should cost one replica and not
the process. We did not want to write Raft.

## Which library

Earlier probes, on three one-core JVMs 30, 80 and 150 ms apart, with fsync on and six groups. Times are ms above the floor.

| | SOFAJRaft 1.4.1 | Ratis 3.3.0, tuned |
|---|---|---|
| p50 / p99 at 200 entries/s | 3 / 6 | 3 / 10 |
| p50 / p99 at 1,000 entries/s | 3 / 10 | 10 / 57 |
| p99 in the first 80 s at 500 entries/s | 60–100 | 3,700–7,700 |
| Wiped follower | recovered (1 run) | stuck in 1–3 of 6 groups (3 runs) |
| Idle with 12 groups | 15% CPU, 214 threads | 9%, 125 threads |

So JRaft. Its own transport failed to reconnect in 6 of 9 restarts, so its messages travel on ours. That also gave us one place,
`Voter`, through which every Raft message passes, for the [restart gate](old-and-empty-disks.md) and for elections.

## What it cost at first

[log.md](log.md) tells how this was halved, and has the present figures.

Three nodes in one JVM over the tests' in-memory network, 30/80/150 ms, real disks, ten groups, entries of 2 KB, open loop, ten
seconds a rate. One run, on a shared 32-core machine with a load average near 30, so the tail is not ours alone.

| Entries/s | p50 above the floor | p99 | CPU for each entry, all three replicas |
|---|---|---|---|
| 200 | 1.8 ms | 5.3 ms | 2.8 ms |
| 1,000 | 1.6 ms | 8.7 ms | 1.9 ms |
| 5,000 | 4.9 ms | 156 ms | 1.1 ms |

In a second run at 1,000 a second (2.0 ms), the three synced log writes took 0.75 ms, applying 0.28, the raft loops 0.28, JRaft's
two hops on the leader 0.24, and the test's own network and driver 0.28. **An entry is dear, so put many writes in each.**

Idle, a node with ten groups took 2.9% of a core. A group has five threads on each node: JRaft's three, the raft loop and the
machine loop. All three nodes together had 193. Ten new groups had their home as leader 1.3 to 1.9 s after a cold JVM began to open them.

## Elections

The leader is cut off silently, and the survivors are 150 ms apart. The time runs until the new leader's machine is told, which
is four round trips after it first asks: pre-vote, vote, a probe of the follower's log, and the first commit. 48 elections each
(twelve cuts, four groups).

| | p50 | p90 | Worst | Needed a second term |
|---|---|---|---|---|
| JRaft's own timer | 1,985 ms | 3,423 | 5,537 | 6 |
| Turns by rank, 100 ms apart | 1,657 ms | 2,850 | 4,106 | 8 |
| Turns by rank, and holding back | 1,648 ms | 1,728 | 1,745 | 0 |

Turns alone do not stop split votes, because the two followers heard their last heartbeat at different times. What stops them is
that a replica that grants a pre-vote holds back for 600 ms, unless it outranks the asker and had already asked. The hold needs a
limit: a node that can send but not receive asks for ever, and would keep both others from standing.

JRaft's election timer also only *looks* once a time-out, so it notices a dead leader up to a whole time-out late. We switched it
off, and `Stagger` says when to ask.

A leader that is not home hands over once home has kept up for two seconds. One whose machine or log has been stuck for two
seconds hands over to any fit peer, or else steps down.

## Checkpoints

The table has no write-ahead log of its own; each commit carries its log index. A checkpoint is RocksDB's, mostly hard links, made
on another thread while entries are applied. It may therefore hold more than JRaft thinks, and entries that it already has are
skipped. The log is kept back to the checkpoint before the last. A table of 255 MB reached a replica 80 ms away in 27 s; meanwhile
commits took 1.8 ms above the floor at p50 and 23 ms at p99.

The transfer that is described next was JRaft's. It has since been [replaced](refilling.md).

**A replica could fetch checkpoints for ever.** Random faults under load found it, in two of three runs: one replica had installed 29
and was still behind. Each transfer outlasted two checkpoints, so the log that followed it was always gone. Now a leader puts off its
checkpoints while a peer is fetching, up to eight intervals or 64 MiB. A link that is slower than the writes still never catches up.

**One lost piece cost 20 s.** JRaft waited longer for the piece than we kept the offer open, and then tried each remaining file three
times, a second apart. Now the piece times out first, and a withdrawn offer fails at once.

A replica checks every block of a checkpoint before it installs it. So does the sender, since otherwise a damaged one would be
sent and refused for ever.

We planned to reuse files that the receiver already has, and did not. Replicas flush at different moments, so they share no files
unless one was copied from the other, and JRaft deletes a partial download.

## What we replaced, and why

These come from reading JRaft's source; we did not reproduce them.

| Part of JRaft | Trouble | Instead |
|---|---|---|
| RocksDB log storage | truncates entries and voters in two writes, so a crash can leave voters that are not in the log; a reset stores an entry of term 0; a full disk and a corrupt one both come back as `false` | `RaftLog`: [plain files](log.md) with the voters in them, and errors that say which |
| A failed append | the log thread then throws, and whoever asked for the last log id waits for ever | the failure blows a `Fuse` that silences the replica, and JRaft is not told |
| The vote file, and a snapshot's list of files | no checksum, and a damaged length is passed to `new byte[]` | `VoteFile`; a seal in each checkpoint; lengths checked first |
| Serving snapshot files | grows its buffer 1 KB at a time, copying all of it | `CheckpointSender`, which also paces |
| Flow control | counts messages, not bytes: 128 MiB in flight to each follower | smaller messages, and a window in bytes for each peer |
| Offering a snapshot | one lost message stalls the follower for five minutes | six seconds, renewed by each piece fetched |
| Stepping down | a long queue looks like a lost quorum (this one we did reproduce) | `Contact` |
| Heartbeats | their delay comes from two readings of the wall clock | the delay is capped |

The price is a few private members reached by reflection, all through `Internals`.

The log recovers up to the first bad record in its newest file. Refusing such a log would be stricter, but one power
loss can tear the last record on all three replicas, and none may then be thrown away. A log that has lost its end is an old disk,
which the gate already handles.
