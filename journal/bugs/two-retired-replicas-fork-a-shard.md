# Two retired replicas and a stale third elected a second leader

The authors found it with a schedule that they wrote by hand, and admitted it in the guarantees.

## How it showed

Region c crashed, and its replica was replaced. The stores of a and b were drained. Later c started with its own disk, and a and b with copies from before the drain, out of reach of the rest.
In `checks/defects/two-retired-replicas-fork-a-shard.js` they acknowledged a write on top of old state, and that write later vanished.

## Cause

A node starts its replicas from its saved map, and only the map says who is retired. All three had the same old map, and logs that agreed with it.

## Fix

When [a quorum has restarted](two-old-disks-erase-the-third.md#fix), the gate opens only under a map that the coordinators have confirmed by an entry in their log. It asks *after* it has heard from the members, since a map that was confirmed earlier could be out of date by the time they answer.
If the confirmed map names other members, it hears from those and asks again. `MapConfirmationClient` asks once for all of a node's replicas that are waiting. The coordinators' own group has nobody to ask.

## Cost

Availability. Two replicas of a group that restart together wait while the coordinators are down. One restart beside running peers does not. After a restart of the whole cluster the shards open only once the coordinators have elected a leader, and a new group asks too.
The entry that confirms a map has a new field for where the answer goes. A leading coordinator of the earlier version ignores it, so during a rolling upgrade, upgrade the coordinators before adding stores or restarting two at once.

## What remains impossible

If two coordinators are rolled back as well, or two that were retired come back with old disks, they confirm the old map. That side is then exactly the cluster after a power cut at the earlier time, which must start with no operator.

## Tests

`testing/models/moves.pml` loses an entry with `NO_RETURNS DISK_FAULTS=2 TRUST_SAVED_MAP`. `ForgetfulQuorumTest.twoRetiredReplicasComeBack…` fails without the fix, and `RestartGateTest` has the order of hearing and asking. The script and its control exit with 0.
An independent review looked by reading for a wait of the coordinators and a shard for each other, also with certificates, and found none.
