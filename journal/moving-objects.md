# Moving objects between shards

## The problem

An object's home was fixed by its first write. If its users were elsewhere, each of their calls crossed to that region and back, and nothing could ever leave a shard.
This page is about the move itself. [docs/moves.md](../docs/moves.md) describes it for operators.

## The protocol

| Step | Logged by | What it does |
|---|---|---|
| Request | source | Numbers the move. The object goes on serving |
| Pieces | target | The object's rows from a snapshot, and then the commits that it has made since. The target grants no lease meanwhile |
| Frozen | source | No lease is granted, and the holder is asked to release its own |
| Last piece | target | The last commits, and the lease as it ended |
| **Moved** | source | The commit point. The rows are deleted, and the lease becomes a forwarding record |
| Verdict | target | Opens the object, or discards the copy of a move that was aborted |
| New home | directory | Only a hint by now |

We modelled it first, in `testing/models/migration.pml`. It holds in all 4.6 million states, and breaks when any one of eight rules is taken out. Three of those concern leases that the log does not fully show:

- The heir to a share runs an object before its claim is in the log. So a lease with an heir cannot be frozen, and the heir is first asked to give up that share.
- A frozen lease must not be inherited when its holder dies.
- A host may have claimed the name in the target, ahead of a first home that went elsewhere. It holds an empty object, and would serve that. The target takes no piece until it has let go.

The model has one object and two shards, and leaves out the request, the keys and the directory. The simulation covers those.

**Only the source's leader knows how far a copy has got.** A new leader aborts every move that is not committed. Resuming would need the position and the pending commits in the log, to save a few seconds after an election.

**The object is frozen only after the target has taken its rows.** So a target that is down costs the object nothing, and the pause does not grow with its size.

## Idempotency keys stay behind

The results of UUIDv7 keys are sorted by time, so that one deletion expires those of all objects. One object's results can then be found only by reading all of the last hour's.

| Option | Why not |
|---|---|
| Read them all, for each move or batch of moves | It costs as much as the shard's writes of an hour |
| Add an index by object | It adds a row to every write, for the sake of the few objects that move |
| Refuse every key that is older than the move | A call that is retried across the move would get `key_expired`, and not its result |
| **Leave them, and have the lease name the shards that have them** | chosen |

A host asks those shards only about a key that is no newer than the object's newest when it left. Each shard answers by its own horizon, so a key that the source has forgotten is still refused, and no shard's clock has to be adjusted.
Opaque keys leave a mark for good, which would make the dependence permanent. But their marks are sorted by object and lead to their results, so those are copied.

The price is paid by restores, which must collect an object's results from several shards (`MovedObjects`). Shards tell each other nothing while [a backup's snapshots](backups.md#messages-between-objects) are taken, so those agree on every move.

## What the simulation found

**An edge kept its old hint.** A hint with a higher epoch beats one with a lower, and a forwarding record has no epoch. So an edge whose hint named a dead host of the old shard went back there for ever. Two thirds of the first 200 seeds failed. A forward now voids any hint at the shard that sent it.

**Two requests fought.** A request kept asking until its object was in place. Two for different regions passed the object to and fro sixteen times and more, and a write waited over 10 s (one seed in 1,500). Each move was correct, so the model could not have shown it.
The lease now records where the latest request wanted the object. A later request aborts an earlier move, and the earlier request gives up.

**Results expired early.** Opaque keys were copied with the time under which the source had filed them. But a key clock never makes up for time that it has missed, so the target's can be well ahead, and it dropped results within their window (two seeds in 3,000). They now travel with their age.

## Measured

With `./tenure dev --rtt 30,80,150`, on a machine that was overloaded by other work (a load average of 90 to 170 on 32 cores). One client in the target region wrote to a board all the time, and no write failed.

| State | Regions (round trip) | Moves | The move took | Longest wait of a write | Before the move |
|---|---|---|---|---|---|
| 1 MB | a and b (30 ms) | 4 | 0.5-0.6 s | 210-263 ms | 109-148 ms |
| 1 MB | a and c (80 ms) | 2 | 0.9-1.2 s | 324-531 ms | 213-229 ms |
| 100 MB | a and b | 4 | 13-14 s | 275-328 ms | 80-129 ms |
| 100 MB | a and c | 2 | 22-30 s | 411-527 ms | 137-228 ms |

One piece of 512 KiB is on its way at a time, which is why a large object takes so long.

Idle counters moved between one pair of shards at 400-520 a second with 250 requests at once, and at 1,030-1,200 with 1,000. A shard has at most 256 moves under way, each of about eight commits in a row, so the round trips set that rate.
The cluster had no other load. We have not measured what moves do to other objects' waits. Each move of an object that has rows takes a snapshot, and so writes out the shard's buffer early, which may matter at high rates.

## What is not built

- Homes that follow their users.
- Moves that level disks and shards, and moves between two shards of one region. The shards can do the latter, but nothing asks for it.
- If the source loses its quorum between the commit point and the verdict, the object waits for the source to return, although the target has all of it.
- Forwarding records are never deleted, and a generated name's chain of them is not shortened.
