# An edge's key could raise the failure timers for good

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading, and then in a test. An edge reported a round trip of a minute to a region that had just been added, or answered a store's echoes late. The distance went into the map and stayed there, so every failover took twice as long, and replicas were placed by a lie.

## Cause

Any node measured, against any node, and the first word counted.

## Fix

Edges and hosts take part in a measurement only if their region has neither a store nor a coordinator. Such a distance is marked as unverified. It sets no timer, does not delay the first layout, and is dropped and measured again once both regions have a store or a coordinator.

## Cost

A region that has only edges no longer lengthens the timers. If it is over 650 ms away, set `--failure-timeout`. While all stores and coordinators of a region are down, its distance to a new region stays unknown.

`Distance` has the new field `is_unverified`. Older nodes ignore it, and may go by longer timers until they are upgraded, which is harmless.

## Tests

All three cases of `ForgedDistancesTest` fail without the fix.
An independent review read it against the first layout and a region that gets its first store, and found no fault.
