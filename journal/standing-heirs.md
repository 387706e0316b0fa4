# Standing heirs

## The problem

A write to a dormant object took two round trips between regions: one for the claim, and one for the write. Only the leases of a lost host were spared the first
([leases by share](leases-by-share.md)), and only after one claim in their share had been committed. Each resent call then needed a further question about its key.

## The options

[The model](shares-as-the-unit.md) has the rules, and two ways to get an epoch.

| Option | What became of it |
|---|---|
| Extend the early answers to all free leases | Not built. The claim would wait for one batch to leave, and the write for the next. A leader may also put a logged claim off, which had [already caused a bug](bugs/early-answer-to-a-deferred-claim.md). |
| The heir looks first, and claims with its first commit | Built. |
| The heir logs no claim at all | Not built. It would spare a cold read its commit, and an activation two small operations. But moves, transfers, redirects and the operator's view all rely on the shard knowing who holds an object. |

## The design

Each loop of a host asks for the shares that its crew gives it, and lists those for which it is next in line. The entry that ends a tenancy passes its shares on by those lists.
The hosts ask, and the leader does not choose, because only a host knows its loops, and whether it is declining objects or leaving.

An heir sends one *look* for all the objects that it has been asked to start, with the most called first. The answer has their leases, up to 2 kB of each one's state, and the results under the waiting calls' keys.
The claim that follows names the epoch which the look has promised. The shard fences the whole batch if that claim could not win, so even a wrong look loses no write.
An ordinary claim brings its calls' keys too, if they are UUIDv7s.

There is no operation that hands on a single object. When another host, a move or a trial needs a free lease, the heir gives up that one share for four to eight seconds, and keeps the objects that it runs there.

The first model left out trials. An heir starts a generated name while the shard still takes it for unused, so another host could read it as empty at that moment.
A trial lease is therefore granted or renewed only for the heir's own tenancy, or once the share is given up, and the heir keeps its own trials apart from its own starts. `testing/models/unwritten.pml` has those rules.

## Measurements

Three nodes and the client shared four cores of a busy machine, with 30 ms to the nearest region. Twenty-four clients wrote twice in a row to each of 1,600 counters.
These are the medians of the last 800, in ms, for the first write and the second, in three runs of each build in turn.

| | Before (da16dca3) | With standing heirs |
|---|---|---|
| Dormant object | 71.9 and 37.3; 96.2 and 49.5; 101.2 and 53.3 | 39.1 and 38.2; 45.6 and 43.1; 56.1 and 51.7 |
| Generated name | 86.8 and 42.0; 102.1 and 51.0; 99.0 and 50.2 | 45.3 and 40.7; 51.7 and 47.4; 65.6 and 56.6 |

The target is 5 ms above a warm write. Dormant objects met it in all three runs, and generated names in two. Neither has been measured under `peak` or on a quiet machine, and nor has this change's own effect on a failover.

A generated name's first write still goes from the edge to the host twice, and asks the shard twice, all within the region. An ordinary new name still waits for the directory, and a cold read for its claim.

## What it costs

- A dead host's shares block its dormant objects and new names until its tenancy ends. They used to go to the next host at once.
- A call that comes to any other host than the heir waits for one more commit.
- A host that has been broken into can keep its shares, and so stop others from starting objects in them.

## What failed

**A new tenancy waited for its shares before it looked.** That was to give a standby the bulk lookups. For a standby far from the leader it added a round trip, and `NextDoorTest` missed its limit.
It now claims at once, and the claim carries the keys.

**Shares made slow commits worse.** When a commit takes 1.5 s, making way costs more than a call can wait, so no host keeps shares while commits are slow.
The same test showed an older fault. A host's request to end its tenancy was voided by its own batches that were still in the log. With commits of 1.8 s, 14 of 16 seeds
failed `SlowCommitsTest` before this work, and 2 of 16 with that fixed.

**A move's first piece was refused** because the target's share had an heir, and a slow link then carried it twice. The target now keeps that piece until the heir has made way.

**Two hosts that restarted together swapped their shares,** since each was next in line for the other's. A tenancy of the same host now goes first.

**At first the storms of users' types started hardly any object from a look.** The heir skipped objects whose type seemed outdated, and the simulation wraps a type afresh each time. Only a test of the wait showed it.
