# An edge's key could start a second copy of an object, or put an empty one in its place

## How it showed

By reading, and then in the simulation. A call that is not marked as a guess named a shard that is not the object's home, and a host ran it there on empty state. A request for a move, sent to such a shard, moved an empty object over the real one.

## Cause

Any shard grants a lease on any name, and takes a move of any name. Only the edge had asked the directory where the name lives.

## Fix

A lease under which nothing was ever committed proves nothing, so the directory is asked. A host does so before the first turn under such a lease (`HomeProof`), and a shard before it logs a move of it. A generated name needs no question in the shard that it names. A host asks only if its node has `--tls-dir`, since without certificates any peer may do anything.

A host's key can still write under any name in any shard, as `docs/security.md` says, and so can make such a lease look used.

## Cost

With certificates, an object's first turn waits for one more round trip to the directory's leader, and so does each activation of an object that was never written. Stores may now ask `confirm_home`. A node of d105f5d5 with certificates drops that question from a node that is neither an edge nor a host, so during an upgrade the move of a never-written object may wait or time out.

## Tests

`WrongShardTest`. Its forged calls and forged moves fail without the fix. In a short run of `SimulationTest` in which hosts asked as they do with certificates, no promise was broken.
