# Deleting and listing objects, and counting a map

## Deletion is a commit

A deleted object must not let its epoch or its event numbers go back, nor apply a retry from before. All three are kept in or beside the
lease, so deletion is an ordinary commit that drops the state, the alarms and the old events, and leaves the lease and the keys' results
alone. It needs no new protocol, and is fenced and ordered like any write. The price is that a deleted name keeps its lease and its
home for good.

## Clearing without reading

A map may be larger than a host's memory, so `clear` cannot be a delete for each key. We considered a generation number in each key, with a
sweep in the background. That needs a durable queue and a pace of its own. RocksDB can already delete a range, so a commit now carries
ranges. The host marks the range as known to be empty until the commit is applied, just as it keeps a write.

The table's write buffer had to learn to hide older rows of a series. `RocksTableModelTest` and `LazyStateTest` compare both layers with a
plain sorted map, under random range deletions. We have not measured what very many deleted ranges cost RocksDB's reads; it flushes after 1,000.

## A map's size

A map that keeps count must know whether each `put` adds a key, so a write to a cold key waits for a load. That would slow every board, for
a number that no board asks for. So a map keeps count only once a turn that may write has called `size`. Until then `size` reads the entries.
The count lies in the map's head key, so any jar maintains it, whether or not it uses it.

## Listing

Lease rows cannot be listed: they sort by length, outlive their objects, and may lie in a shard that lost the race for a name. Each shard
keeps an index of names, which costs one row at an object's first write and nothing afterwards. An edge asks all shards and merges their
answers, so a page costs a question for each shard. The directory would spread names just as widely, and does not know of deletions.

An object from before this index is listed only from its next write.

## Old events

The first `torture` run failed: a socket that resumed from before a deletion got a `reset`, and the check demanded the last 1,000 events.
Keeping them would let anybody read a deleted chat back with `?after=0`, so we kept the behaviour. The check now allows a reset
exactly at a deletion, for the one type that deletes itself.
