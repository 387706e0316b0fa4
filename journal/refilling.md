# Refilling a replica

## The problem

A replica that is new, empty or far behind needs a checkpoint from its leader, and then the log that follows it. Three checks from
outside showed replicas that never got there, although their links were much faster than the writes.

| Check | Why it never ended |
|---|---|
| A 200 MB shard that takes 2.5 MB/s, 150 ms away | JRaft fetches one piece of 1 MiB per round trip. The leader kept at most 64 MiB of log for the follower, and more than that was written during one download |
| A disk that reads 5 MB/s | The leader kept the log only for five seconds after the last piece, and checking the files took longer |
| A pause of 1.3 s every 10 s | The offer was one long call. Whatever ended it, JRaft deleted the partial download |

## How it got past the tests

We had met the first defect [before](engine.md#checkpoints), and answered it with two constants: 64 MiB and five seconds. The test that
came with them had a shard of about 100 KB. So do all our tests of replication, and a transfer of that size is over before any limit
is reached. `torture` pauses nodes, but its shards are small too. No test asked for progress in terms of rates.

## What we do now

JRaft's transfer is replaced. JRaft still decides that a checkpoint is needed, and still installs it.

- **No call stays open.** The leader repeats its offer after every refusal. The follower refuses while it fetches and checks the files,
  and passes on the first offer after that. So there is no time limit to run into, and the sender keeps no state.
- **The download is a folder on disk.** Pieces are written in order, so a file's length says where to resume, even after a restart. If
  the leader has made a newer checkpoint meanwhile, the files that the two share are kept.
- **A window of pieces is in flight.** It is steered by delay (`DelayWindow`), up to 16 MiB.
- **The files are checked before JRaft sees them.** A damaged download used to make the replica set all of its files aside. Now it costs
  only the download. The sender reads its own checkpoint through only when a receiver reports damage, and not at every transfer.
- **The leader keeps the log from where the follower is** (`LogRetention`). It puts off a checkpoint while that would cut off a follower
  that makes progress, until the log is four times the shard's size. A follower that falls silent is awaited for as long as it has
  already worked, so repeated pauses of any length are outlasted in the end.
- **Progress is in the replica's status:** the stage, how much is done, and how long nothing has moved.

| Check | Before | From being let in until caught up | The check allows |
|---|---|--:|--:|
| Busy shard, 210 MB | never | 8.6 s | 130 s |
| Slow disk, 62 MB | never | 19.1 s, of which 12.8 s are the check of the files | 100 s |
| Pauses, 149 MB | never | 4.9 s, which is before the first pause | 92 s |

Each figure is from one run. The 210 MB took 4.6 s over a round trip of 150 ms. One piece of 1 MiB per round trip would take 30 s.

## Options that we did not build

| Option | Why not |
|---|---|
| Larger constants | They fail again at a larger shard |
| JRaft's copier with `filterBeforeCopyRemote` | It keeps only whole files. With universal compaction most of a shard can be one file, and it is still one piece per round trip |
| Hold all checkpoints until the follower has arrived | The log then grows with 1 / (link − writes), which has no bound in terms of the shard's size. Letting the start of the log follow the follower does have one |
| Go on fetching from the old leader after an election | The new leader must then have kept the log from the old one's checkpoint, so every voter would have to hear of every download |

## What is left

Replicas share no files, so a download starts afresh when another replica becomes the leader. What came from the old one is kept, and is
used if leadership returns to it. RocksDB reports no progress while it checks a checkpoint, so that stage counts as idle only once a disk
that reads 1 MiB/s would have finished.

## A checkpoint that the follower had already passed

Torture's seed 11 once left a follower behind for good after a partial partition. Its files told the story. It had applied entry 566, but its answers had not reached the leader, which had compacted its log and
offered checkpoint 563. JRaft refuses to load a checkpoint that is older than the replica's state, and the leader made no newer one, because it keeps its checkpoint while a follower is fetching it. So the two
repeated the offer and the refusal for ever. `/readyz` did report the replica as stuck.

A follower now acknowledges any offer that does not reach beyond what it has applied, and fetches nothing. We inferred the cause from the files and from JRaft's source, since 80 further partial partitions did not repeat it.
`DivergentLogTest` makes such an offer directly.

## A leader that stopped offering

At 5da3abf, torture's seed 14 left a replica behind for the 96 s that the run waited. The same seed had passed at 6c95984, so it was a race. A store had been killed and its disk rolled back.
It was offered a checkpoint once, fetched it within a second, and never got the second offer that would have installed it.

JRaft's `Replicator` can do exactly that. A refused append discards all requests in flight, but does not leave the state `Snapshot`, and in that state every later offer is skipped. So if an offer is on its way
behind such an append, nothing more is sent for the rest of the term. `DivergentLogTest` forces this order of replies, and without the fix its follower shows the same signs: one offer, one download, and no progress.
We cannot prove that seed 14 took this path, since JRaft's own log was off. Reading the class showed a second way to stall: an exception while a heartbeat's answer is handled ends that peer's heartbeats.

| Option | Verdict |
|---|---|
| Reset the replicator's state by reflection when an append is refused | Mends the one path that we know, and adds three private members to those that we depend on |
| Make the leader step down when a follower is stuck | Costs every object in the shard an election, for a fault that touches none of them |
| Judge each replicator by its requests, and replace one that has gone quiet (`ReplicatorWatchdog`) | Chosen. It covers both paths, and any that we have not found |

A replicator is replaced after about four seconds without a heartbeat, or without any other request while its peer lacks part of the log. Replacing a sound one by mistake costs one probe.

The earlier tests missed this because the leader must compact its log within the round trip of one append. A thousand schedules never arranged that.
