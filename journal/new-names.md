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

## Chosen names are no quicker

The one way we found to save their third round trip is to let the caller's own replica decide. In a group of three, an entry of the current term that is on the leader's disk
and on one follower's is committed. If the leader said when it had saved an entry, the follower would know that a round trip before the leader could tell it.

That is sound in plain Raft, and we set out to build it. It is not sound with [disks that forget](old-and-empty-disks.md). The leader saves an entry, says so, and loses its disk while both messages are on
their way. Its restart gate hears two peers that lack the entry, and it helps the third replica to a new term. The messages then reach the follower, which counts a copy that no longer exists and
announces a home that the new leader will give to somebody else. The gate is safe today because whoever counts a copy already held the entry when that copy was made.

We found this by reasoning, and have not modelled it. It could be mended by having a follower distrust a leader's word once it has answered that node's gate. That would add a rule to the part of the system that
has lost writes before, to save 30 ms on one request in 200, and it would do nothing for regions that have only a learner. We left it.
