# An object that cleared many maps cost its host its tenancy

## How it showed

In a review of [the bound on a batch's ranges](peer-fills-a-node-through-its-links.md), and then in the simulation. An object cleared over 1,024 of its maps, in one turn or in several that shared a batch.
The shard took the batch for a forgery, and the host dropped all its objects of that shard. Each retry did the same.

## Cause

Shards had the bound, and hosts did not know of it. An object may declare any number of maps.

## Fix

A turn that clears more than 1,024 maps fails, and says so. A host ends a batch before it would have more ranges than that.

## Cost

d105f5d5 had no such limit on a turn, so code that passes it must now clear its maps in several turns. During a rolling upgrade, such code still costs a host of d105f5d5 its tenancy where a new store leads.

## Tests

Both cases of `ManyMapsTest` fail without the fix.
An independent review read it for a turn that is split, and for an answer that waits for the wrong batch, and found neither.
