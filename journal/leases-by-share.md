# Leases by share

[Standing heirs](standing-heirs.md) have replaced this design.

## The problem

When a host is lost, one log entry ends its tenancy and frees all of its leases. Each object then needed two commits before its first
write was acknowledged: one for the claim, whose result carried the object's state, and one for the write. With a region gone, a commit
takes 150 ms or more, and the claims of 30,000 objects queued in the same stream as the first writes.

## The options

| Option | What became of it |
|---|---|
| The leader answers claims from its memory, before they commit | Rejected. A deposed leader can promise one object to two hosts. `testing/models/shares.pml` shows it with `SHARE_IN_LEADERS_MEMORY`. |
| The entry that ends a tenancy names one successor | Not built. Edges spread a lost host's objects over the whole crew, and the shard does not know which hosts the edges can reach. |
| Every object is always covered by a share | Not built. It would also save a commit on every cold write, but rebalancing and releasing would have to move shares, not leases. It remains a lead for speed. |
| A share covers only orphans, and goes to the first host that asks | Built. |

## The design

Names are hashed into 1,024 shares. Edges choose a host by the share, so all of them send one share's objects to the same successor.
An *orphan* is a lease whose tenancy has ended. The first committed claim of an orphan makes its claimant the *heir* to that share, and from
then on the log refuses any other host's claim of an orphan in it.

So the outcome of the heir's later claims is certain, and a leader sends the state and the next epoch at once. The claim still goes through
the log, ahead of the object's first write and usually in the same batch. Each object therefore keeps one lease and one epoch, and storage fences as before.

An heir gives a share up when another host asks for one of its orphans, and gives all up after five idle seconds.

This is less than was asked for. The cost of a failover still grows with the objects, since each is loaded and each claim is a small
operation. What has gone is the wait for the claim's commit, for all but the first objects of each share.

## What the model found

The first design let a leader answer whenever the claimant had the share. The model showed a stale read: a claim that had already been
settled, and lost, could be answered from a later state. A leader now answers only claims whose batch it has not applied. A host believes an
answer only if that leader has applied every batch that the host knows to be applied, and every batch in which it gave up a share.
([The first of these was later relaxed](the-seconds-after-a-loss.md#early-answers-were-thrown-away).)
`testing/models/check` takes each rule out and demands a counterexample.

The first code also used one hash for a name's shard and for its share, so a shard's names fell into few shares. `RefugesTest` noticed the uneven spread.

## A host that never stopped making room

A host that is short of memory releases its idle objects one by one, and assumes that each release frees something. An inherited object can be idle before
its claim is committed, and cannot be released until then. It went back among the idle objects and was picked again, for ever, on the loop that would have read
the claim's result. It now joins them only once its claim is committed. `MemoryTest` had no early answers, so it could not show this; it was found by reading.

## Measurements

Each row is the time until the last of 30,000 otherwise idle objects had acknowledged a write. The whole cluster and the generator ran on one machine
of eight cores, with 30, 80 and 150 ms between the regions. The new code includes the [shorter timers](noticing-sooner.md).

| | 0476bc1 | New |
|---|---|---|
| Their host freezes | 4.07 s | 3.76, 3.77 s |
| Their region freezes, before the fix below | 7.21 s | 7.25, 6.40, 6.37 s |
| The same, after it | | 5.08 s |

With a machine for each region, 15,000 requests a second and 25,000 active objects in the lost region, one run of each took 7.23 s and 5.16 s.

[Under heavy load](benchmarks-until-0.2.0.md#failover-beside-0476bc1) a region came back about 1.7 s sooner at half of `peak`, and at first no sooner at the full rate, where the survivors have no cores to spare. With the later changes, two undisturbed pairs of runs show a gain of about 1.3 s there, but other objects wait longer.

## Wrong guesses

We expected shares and timers to take two seconds off a region's loss, and at first they took off nearly nothing. The time went elsewhere.
An edge's `GroupClient` marked a replica as silent when it had only *declined* a question, so lookups went to the dead region or the far one.
With that fixed, the first writes are acknowledged after 2.4 s.

For a frozen host the first claims now come after 1.6 s. From then on this machine brings back about 15,000 objects a second, limited by the loops
of one edge and one host, and by the generator's 4,000 connections. Shares save a wait, and here the limit was work. The targets of 2.5 s and 4 s are missed.
