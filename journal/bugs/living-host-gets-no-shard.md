# A shard had no living host, although one was allowed

A tester found both cases.

## How it showed

With hosts in a and in d, which had no replica, the loss of a kept every object down for 302 s. And a jurisdiction whose only living host was drained stayed down for good while any host ran outside.

## Cause

`Staffing` took only the members' regions and the first in line, and a silent host counted until `--repair-after`. It called drained hosts back only if the whole cluster had no other.

## Fix

A shard has hosts in three regions if so many are allowed. When all of those are silent for 3 s, the nearest region with a living host takes the last place. Drained hosts are called back for each jurisdiction by itself. A host that no shard needs now passes `/readyz`.

## Cost

A host in a region without a replica may hold tenancies as a standby.

## Tests

`StaffingTest`, `JurisdictionPlansTest`, and `host-in-a-region-without-a-replica-takes-over-nothing` and `jurisdiction-leaves-its-drained-host-unused` in `checks/defects/change`.
