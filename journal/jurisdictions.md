# Jurisdictions

A store that joined from 85 ms away held Frankfurt's data within 45 s, because a shard's third replica goes wherever there is room.

## What is confined

| Option | Verdict |
|---|---|
| Confine every shard whose home is inside | Ordinary objects of those regions would lose their far replica, and an archive of one shard would mix both kinds |
| Mark objects in the directory | The first caller would decide, and could decide wrongly |
| Shards of their own, chosen by the name's prefix | Chosen. Replicas, hosts, backups and archives then need to know only a shard's jurisdiction |

Each jurisdiction is placed and staffed by its own counts. With common counts, a store could lead two busy ordinary shards while its neighbour led two idle ones of a jurisdiction. `JurisdictionPlansTest` checks that a declaration changes no other group.

## Where the rule is kept

The first idea was to check in the directory. That misses generated names, which need no record, and may have any text in front. It also misses names that were given a home before the declaration and never written. So the shard checks, and moves an empty object on. That reuses the forwarding records that keep a name to one object.

That check had a hole. It let a claim into the log if the empty object was frozen for its move, since a frozen lease is refused anyway. But with the jurisdiction down for 3 s, the move's abort could be in the log just ahead of the claim, and the object then lived outside. One run of `JurisdictionTest` failed so, and the archive's files showed the order. A check before the log may rely only on what no entry under way can undo, and that is the forwarding record.

## The results of keys

A move leaves the results of UUIDv7 keys in the old shard for an hour, since they are filed by time. They may hold any data.

| Option | Verdict |
|---|---|
| Wait until they expire | The declaration would take an hour |
| Drop them | A retry in its window would get `key_expired` |
| Take them along in each move | Each object would cost a scan of all the shard's results |
| One scan after all moves, which hands them on | Chosen |

The old row becomes a mark and is not deleted. A host asks both shards at once, and could otherwise miss the result in both: `purges.pml` shows that. With the mark, that race ends in `key_expired`, and a pause of 2 s between the two steps makes it rare.

## Scrubbing

RocksDB's manifest lists the first and last key of every file that it has had, and a map's keys are users' data. So a scrub begins a new manifest. The Java interface lacks that option, and it is set by reflection. `TableScrubTest` fails if that stops working.
