# The directory

## The problem

Any of 300 edges must find any of 40 million names, and two edges that meet a new name at the same
moment must agree on where it lives. An object should start near its first caller, since every write
then waits for its region's nearest neighbour: 30 ms in one place and 80 in another.

## Options

These were weighed on paper. Only the last was built.

| | Starts near its caller | Adding stores | A warm call |
|---|---|---|---|
| Hash the name straight to a shard | no | rehashes | no lookup |
| One record, name → (host, epoch), in a hashed partition | yes | fine | no lookup, but a failover needs two groups, often in two other regions, and storage must learn each epoch from the other |
| **Two records: a home that never changes, and a lease in the home shard** | yes | new shards take new names | no lookup, and a failover needs one group |

Because a home is written once, any replica's hit is right, and a hit can be cached for ever. Because
the lease is in the same log as the data, granting it, fencing the last owner and loading are one entry.

## Names that have no home

An edge does not know the types, yet a read of an unknown name must store nothing, and neither must a
call with a bad argument. We thought of publishing the hosts' methods in the map. That would settle
"is it a read?", but not "do the arguments fit?", which takes the user's classes.

So after a miss the edge first sends the call to a nearby host as a *trial*. The host refuses it, answers
it from empty state, or says that it writes. Only a write creates the home. A read runs on empty state only once
the miss is confirmed.

At first the read ran at once, and only its answer was held until then. No client could tell. But a check from outside, whose objects logged their own turns, saw 125 reads run on a second instance of a
living object, each just after a node had started with a lagging copy of the directory. That breaks the words of P0. The simulation had excused every read of empty state, so it could not see this. Confirming first costs no
further round trip.

A miss is confirmed through the log, by an entry that may be empty, and not by Raft's read-index
protocol. It costs the same round trip and one fsync, shares its entry with every create and confirm of the
same 5 ms, and leaves the log with a single operation, which is all that the simulation has to imitate.

## What it costs

One client, 40 calls each, regions 30, 80 and 150 ms apart, separate processes on one busy machine.
Least / median / most, in ms:

| | From a (floor 30) | From c (floor 80) |
|---|---|---|
| Warm write | 37 / 39 / 40 | 88 / 89 / 94 |
| Write to a dormant object | 74 / 76 / 86 | 173 / 175 / 184 |
| Write to a new name | 112 / 148 / 250 | 261 / 297 / 367 |
| Read of an unknown name | 38 / 71 / 172 | 88 / 120 / 191 |

A dormant object costs one more round trip, for the claim. A new name also costs the way to its partition's
leader and that leader's commit. The three steps ran one after another then; see [cold starts](cold-starts.md).

With hundreds of edges many warm calls have no hint either; see [finding objects](finding-objects.md).

## Who claims

With no hint, each edge takes the host that the name hashes highest with, among the shard's hosts nearest
home that it can reach. When a host with 30,000 objects died silently, that gave 1.00 claims per object.

We first meant to let edges choose among the hosts with a living tenancy, so that all would have the same
list. But then every standby must renew for ever, for every shard, and entries are dear (see
[the engine](engine.md)). Now a standby takes a tenancy only when it is called on, at the price of one round
trip in a region's failover. An idle cluster with two hosts a region logs 6 entries a second per shard.

## Wrong guesses

- *A host that answers pings is a good candidate.* One that was cut off from its shard alone kept being
  picked, and sat on the calls for as long as the cut lasted. It now turns them away after 2 s without an answer
  from the shard, which is just before its tenancy can have ended.
- *Finding one dead host is quick, so finding a dead region is.* Each was found only when a call was sent to
  it, one after another. Now trouble with one host has all of the shard's hosts pinged at once.
- *Giving each shard its share of hosts gives each host a shard.* Not when hosts arrive one by one: the
  eighth and ninth got none.
