# A host's key could start a second copy in a wrong shard, and mislead an edge for good

Who found it was not recorded.

## How it showed

By reading, and then in the simulation. A forged batch won a lease on a name in a shard that was not its home. One commit under it would have made honest hosts run a second copy there, even after the key was revoked.

One false reply also kept an edge from an object for as long as the edge ran. It could say that the object had moved, name a home that was wrong or no shard at all, or redirect with an epoch that no true hint could beat.

## Cause

Any shard granted a lease on any name. [Hosts asked the directory](edge-key-names-the-wrong-shard.md) before they used such a lease, which does not bind a host that lies. An edge never gave up the shard in its hint.

## Fix

The check has moved from the host to the shard's leader (`HomeProofs`). It puts off the claim of a name that has no commit there until the directory has named this shard. If the directory names another, the host hears that the object has moved there, and tells the edge.
If it names none, the edge drops its hint. An edge also believes only a home that is a shard, and drops a hint that it had to go around as soon as another host has answered.

A host's key can still write whatever it likes under a lease in the right shard, and give wrong answers to the calls that reach it, as `docs/security.md` says.

## Cost

Only with certificates. The first claim of a name that was never written takes a second entry in the shard's log, so its first call waits for about one more round trip between regions. The host's own question to the directory is gone.
A shard's leader reads each claimed lease before it logs the claim, and answers no heir early about an object that was never written.

`ClaimResult` has the new field `has_no_home`. A host of d105f5d5 ignores it, and goes on claiming until the name has a home. Old and new nodes can run side by side, but the check holds only where a new store leads. At first, old stores [dropped the shard's question](upgraded-store-creates-no-names.md).

## Tests

In `WrongShardTest`, the forged claims and the false replies fail without the fix. `SimulationTest.withShardsThatDoubtTheirPeers_everyPromiseHolds` runs it amid faults and moves. With the check turned on in all of that class's scenarios, `-Dseeds=600` broke no promise.
An independent review read it against aborted moves, restores, deletions, inherited leases and nodes of d105f5d5, and found no second copy. It found [a fault in availability](silent-partition-holds-up-other-names.md).
