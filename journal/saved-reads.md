# Reads from the last saved state

## The problem

A warm read of `peak` has a median of 1 to 2 ms above its floor, and a p99 of over 80. A read that has seen an unsaved write waits in the output gate until that write is durable, which takes 80 ms from region c.
We supposed that these reads waited for other clients' writes. **For `peak` that guess was wrong**, as the last section shows. It is right for any busy object with many clients.

## What may be passed over

A read may take its place before the unsaved writes if nobody can have learnt of them. The shard has a write a moment before the host knows, so we listed everything that does not go through the host's gate.

| Way to learn of a commit | Rule |
|---|---|
| A transaction is acknowledged before its callees commit their steps | only a client's plain write is passed over |
| Listings and the admin's view of a quarantine come from the shard | nor is one that may create or delete the object, or that adds a strike |
| The admin's view of state comes from the shard | a host passes over a write for at most 320 ms, and the page is held back for 400 |
| An edge fetches missed events from the shard | it asks only up to the last event that the host has named. But a reset names the oldest kept event, so at most 1,000 may be unsaved |
| A socket knows of its own calls | the edge marks a read whose sockets have no other call open or in doubt |
| A socket is sent an event while its read runs | the read runs again, in the ordinary way |

`saved-reads.pml` holds in all its states, and has a counterexample for each of six rules that are taken out. It does not model the reset. The simulation's first seed finds two planted bugs, and scenarios find two more.

## Designs that we did not build

- **An undo log of old values,** laid over the cache. The old value of a row that was written blindly, such as a log's new entry, is often not in memory. Every method of `Turn` would have had to know of such holes.
  A copy of the cache that is brought up to date as commits become durable has no such case: what it lacks is an ordinary miss.
- **Running the read on the object's own instance.** A plain field may cache an unsaved value, and a fresh instance would lose what a presence hook keeps there. So a class with any plain field does not take part.
  The others are constructed afresh before and after the read, which the docs always allowed.
- **Having the shard hold an operator's answer until the owner has heard.** That needs a new field in every batch. The bound in time needs none, and rests on the same clock rates as any read from a lease.

## What it gains and costs

These are three runs of each version in turn, on a machine of their own with round trips of 30, 80 and 150 ms. Other tenants took about a tenth of the machine in the first run of each, and in the second of the old version.

| | Before (`abbd08e5`) | After (`b34a502c`) |
|---|---|---|
| 300 counters, 3,000 requests/s over HTTP, half of them reads: read p99, ms | 87, 90, 80 | **10.0, 4.3, 4.1** |
| &emsp;CPU, µs a request | 675, 688, 562 | 697, 615, 609 |
| `peak` at 20,000/s: read p99 above the floor, ms | 84, 90, 81 | 87, 82, 82 |

In the quiet runs the counters cost 8% more. A profile gives the copy and the constructors under 1% together, so we suppose that the rest is wake-ups: a read's answer no longer shares one with its batch.
In a profile of `peak` the copy takes 0.2%. An object whose reads meet no writes has no copy.

**`peak` gains nothing.** Its generator gives each popular object a single socket, which sends all of that object's calls without waiting. So the write that a read meets is nearly always its own socket's, and the read has to show it.
With all of `peak` sent over HTTP instead, the read p99 above the floor does fall, from 83, 82 and 83 ms to 25, 26 and 24 (`10c7d4ff` against `ce9a2341`, with no change in CPU beyond the noise).
From the popularity of the objects, we estimate that over a tenth of the reads are such. No design can bring that p99 under one commit while a socket's calls apply in the order sent.
