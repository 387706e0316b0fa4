# Arriving shares expired a shard's fresh results

A key clock never makes up for the time that its cluster was stopped, while a new shard's clock starts from the wall clock. So two shards of one region may be hours apart.

A transfer's target must refuse every UUIDv7 that the source has forgotten, and it did that by moving its horizon up to the source's. But it files the results of opaque keys by its own clock.
If it lagged by more than the key window, the jump dropped them all, and a retry of a call from a second ago got `key_expired`. Nothing was applied twice. This was found by reading.

The target now keeps its horizon, and notes the source's beside it as `refused_until_millis`. That applies only to UUIDv7 keys, whose times are the wall clock's. It passes on through further transfers, single moves and backups.
Arriving results are dated back by the lag, less a margin, so that they do not outstay their window by that much. `ArrivalTest` checks both parts.

## Forwards in a circle

Forwarding records from before format 3 do not say which move made them, so a merge ranks them by their count of moves. An aborted move back to a shard raises that count, and the older of two records could then win.
That needs an object which has left two shards of one region, and is then sent to the first again. Earlier releases could not do that: a move's target is chosen by rendezvous hashing, the first shard had already lost to the second, and no shard was ever removed.

Once shares move, a transfer or a single move can be aimed at any shard of the region. So both now note an old record's rank before they raise its count.
