# The first write to a new name

## The problem

Two edges that meet a new name at the same moment must agree on its home before any turn runs. The directory partition's leader settles that, so the first write
waits for the way to that leader, for the leader's commit, and then for its own commit. With 30 ms between all regions that is three round trips, where etcd needs two.

## Generated names

Most new objects do not need a name of the caller's choosing. `POST /v1/names` makes one that carries the id of its shard, so there is nothing to agree on.

| Question | Options | Choice |
|---|---|---|
| How is such a name told from an ordinary one? Any 256 bytes are a legal name already | a reserved prefix; names longer than 256 bytes; a hash inside the name | A 96-bit hash of the rest and of the cluster's id. A prefix could collide with existing names, and longer names would break the contract's limit |
| What does the shard's id mean after a restore, when the shards are different ones? | a table from old ids to new; the directory | The hash does not match in another cluster, so the name is an ordinary one there, and the restore records its home like any other |
| What does a read of an unused name do? | claim a lease, since the shard is known; ask first | Ask. Otherwise a token that may only read could fill a disk with leases |

So for a generated name, its shard plays the directory's part. Any replica can say that the name is in use. Only the leader can confirm that it is not, and only once an entry
that it proposed after the question has been applied. When objects can move, the first shard's forwarding record will answer the same question.

Median time of the first write, in ms, of 100 from each region. One client in each region called `./tenure dev`, on a machine that was busy with other work.

| Round trips | Caller | Warm write | Chosen name | Generated name |
|---|---|---|---|---|
| 30, 30, 30 | any region | 36 | 100 | 70 |
| 30, 80, 150 | a, which leads the directory | 37 | 72 | 72 |
| | b | 37 | 103 | 72 |
| | c | 87 | 203 | 172 |

A generated name now costs what a dormant object does: one round trip for the lease, and one for the write. We had expected more of a gain. The claim already ran beside the
directory's commit, so only the part of that commit which outlasts the claim is saved.

At first only the simulation put such names through faults, and it has no Raft and no real disks. Now `torture` gives them to some of its busy, sleepy and new objects, and to some of the accounts that send each other messages.

## The proof of a chosen name's home

A shard [takes nobody's word](bugs/host-key-writes-in-the-wrong-shard.md) for a home, and that proof had doubled the first write's wait, to 272 ms above the floor at p99. The question itself was not the cause, since it ran beside the directory's commit.
But the claim was put off meanwhile, and its host learned that only from the batch's commit. From the region that is 80 ms away, it was put off twice and then logged, and only then did the turn run. The question also waited up to 5 ms for an entry of its own.

| Option | Above the floor from that region, estimated | |
|---|--:|---|
| The leader keeps the claim until the proof comes | 190 ms | |
| The directory signs its answer, and the host passes that on | 110 | It needs a secret that all stores have and no host has |
| **The host's look waits for the proof, and the heir starts the object at once** | 110 | This is what we built |
| The turn runs on the directory's word before that is committed | 80 | A second copy could run |

A question about a name whose home is being logged now shares that entry. The 110 ms that are left are the way to the directory's leader, its commit, and the way back.

An heir may count only on a claim that every leader will log, and a new leader lacks the proof. It therefore holds the tenancy's batches while it asks again (`HeldBatches`), which delays a change of leader by one round trip to the directory.
If the directory is silent just then, the tenancy runs out and its objects start again. `proofs.pml` is the model. We had feared that a stale replica with a fresh proof could offer an empty lease for an object that has since moved in. It cannot, because an arrival waits for the heir too.

On a quiet machine, one run of `peak` at the full rate had a first write's p99 at 128 ms above the floor. A run on a busy machine had 136. So the aim of 90 is missed.

Without distance, one client wrote to new names through each edge in turn, twice over, with all three nodes on three cores of a busy machine. A first write's median was 10.7, 7.6 and 7.1 ms just after the start, and then 4.1, 3.8 and 3.1. A second write's was 4.7 to 3.2, and then 1.7 to 1.3. The earlier figures of 15 and 2 were not taken beside these.

**What went wrong.** At first every later question about the name shared the first one's entry, repeats too. If the log dropped that entry and no other name came, nothing was ever proposed again, and the name hung. A question that finds the log quiet now asks for an entry.

## Why the directory's commit stays

The one way we found to save their third round trip is to let the caller's own replica decide. In a group of three, an entry of the current term that is on the leader's disk
and on one follower's is committed. If the leader said when it had saved an entry, the follower would know that a round trip before the leader could tell it.

That is sound in plain Raft, and we set out to build it. It is not sound with [disks that forget](old-and-empty-disks.md). The leader saves an entry, says so, and loses its disk while both messages are on
their way. Its restart gate hears two peers that lack the entry, and it helps the third replica to a new term. The messages then reach the follower, which counts a copy that no longer exists and
announces a home that the new leader will give to somebody else. The gate is safe today because whoever counts a copy already held the entry when that copy was made.

We found this by reasoning, and have not modelled it. It could be mended by having a follower distrust a leader's word once it has answered that node's gate. That would add a rule to the part of the system that
has lost writes before, to save 30 ms on one request in 200, and it would do nothing for regions that have only a learner. We left it.
