# An edge's key could start a second copy of an object, or put an empty one in its place

An independent reviewer of [another fix](forged-messages-end-hosts-and-edges.md) found it.

## How it showed

By reading, and then in the simulation. A call that is not marked as a guess named a shard that is not the object's home, and a host ran it there on empty state. A request for a move, sent to such a shard, moved an empty object over the real one.

## Cause

Any shard grants a lease on any name, and takes a move of any name. Only the edge had asked the directory where the name lives.

## Fix

A lease under which nothing was ever committed proves nothing, so the directory is asked. A shard does so before it logs a move of such a name, and with `--tls-dir` also [before it grants a lease on it](host-key-writes-in-the-wrong-shard.md). Without certificates any peer may do anything. A generated name needs no question in the shard that it names.

## Cost

Stores may now ask `confirm_home`. A node of d105f5d5 with certificates drops that question from a node that is neither an edge nor a host, so during an upgrade the move of a never-written object may wait or time out.

## Tests

`WrongShardTest`. Its forged calls and forged moves fail without the fix.
