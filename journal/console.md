# The console

## The problem

`tenure status` says what is broken. It does not answer the questions that come next: how long are calls waiting, which object is being hammered, what is in it, and can it be let out of quarantine?
The console had to answer those without Prometheus, in a cluster of any size, and without becoming a way in for an attacker.

## A static page on every node

The page is a few plain JavaScript modules with no build step, served by every node, so it is there whenever any node is. It holds an admin token and shows names and values that clients chose.
So its content security policy forbids turning any string into markup, the token is never stored, and the token travels in a header and not in a cookie, so a foreign page has no credential to borrow.
On a node that asks for no token, the [check of origins](foreign-pages.md) refuses a foreign page's admin requests.

## Live figures travel with the nodes' reports

We considered three sources for rates and waits. The page could scrape every node's `/metrics`, but a browser can rarely reach every node, and that is a request to each of them every second. It could query Prometheus,
which a small cluster may not have. Or the figures could travel with the report that each node already sends to the coordinator every second. We chose that, since it adds no message.

Edges report a histogram of the last second, and not percentiles, because the percentiles of several edges cannot be combined. Its buckets are those of the existing metric, so no call is measured twice. They double in width, so the figures are approximate.

## The hottest objects are found by sampling

A counter in each activation is the cheapest to update, but finding the top ten would then mean visiting millions of activations every two seconds. We measured two other ways with `TelemetryCosts`, on 60,000 different names in a window:

| For one call | CPU | Allocated |
|---|---|---|
| Counting every call in a map | 65 to 73 ns | 40 bytes |
| Sampling, at a rate that halves after every 1,024 samples | 8 to 12 ns | 6 bytes |

Sampling also bounds the map by the logarithm of the load, and is exact for a light one. Taking every second or fourth call would go wrong for periodic traffic, and a random draw would have changed every seed of the simulation.
So calls are picked by the multiples of the golden ratio. `HotObjectsTest` finds an object that gets exactly every 16th, 64th or 100th of 200,000 calls, and names no other.

## State is read from the shard

The owner's memory is ahead of storage, because the next turn does not wait for the last commit. Showing it would show an operator a write that a failover may yet undo. There were two ways to avoid that:

- **A call to the owner that waits at the output gate.** It would be exact. But it activates the object, so looking would change its owner and epoch. It also queues behind the calls of the flooded or stuck object that the operator wants to see.
- **A read from the shard,** which holds only what is committed. It needs no owner. But it must decode values without the application's classes, and it is no snapshot.

We chose the second. Stored values name their own members, so `ValuePrinter` needs no classes. `QuarantineTest` freezes two regions, lets a turn run, and checks that its write is not shown.

The first draft had the edge read the state. That would have needed a new permission for edges' certificates, although the security model promises that a stolen edge's key cannot read stored state. The call to the owner has the same flaw,
since the host cannot tell an operator from a compromised edge. So where nodes have certificates, only a node with the host role serves this path. Operators with separate edges have to open a second page.
For a similar reason the path refuses a read-only admin token, which is the one that a metrics scraper holds.

## Ending a quarantine is a commit

The strikes are in the object's lease, and its owner has a copy. If the shard cleared them by itself, the owner would go on refusing calls. So ending a quarantine is a call that runs no code and commits empty strikes,
like a deletion. It needed no new log operation. It is recorded under an idempotency key, so a delayed copy cannot end a later quarantine.

Adding that path to the fuzzer's corpus showed that an operator's call to a name that had never been used threw an exception on the host, and that deletion had always done so. On a real node the exception was taken for a failed turn
and the call succeeded, which is why no test had noticed. The fuzzer's host does not catch exceptions.

## What looking at it changed

A screenshot showed a quarantine with "60 s more" ten seconds into its minute. The figure comes from the shard's key clock, which moves in steps, so it is an upper bound, and the page now says so.
