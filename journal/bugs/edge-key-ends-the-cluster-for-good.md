# One report under an edge's certificate ended every node, and none could start again

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/edge-key-ends-the-cluster-for-good.js` sends a report with the address `nowhere`. Every node halted on the next map, and again at each start.

## Cause

A certificate vouches for a node's id, region and roles. The coordinator copied the rest of a report into the map unchecked, and every node saved that map before it parsed the addresses in it.

Reading found more of the same kind. Any pair of regions could be given a distance. A huge number of cores, or a negative rate of calls, went into the planner's loops. An edge could say that any group was catching up, which holds up that group's moves. A wish for a state that does not exist threw in the coordinator. An edge or a host that was sent reports passed them on with its own, which its peer then dropped along with them.

## Fix

`ReportCheck` stands before the census. A report with a malformed id, region, address or list of roles, or of more than 1 MiB, is refused with a reason. Of any other, only the part that its node can know is kept. The planner counts at most 1,024 cores for a node. A wish for an unknown state is refused. Only stores and coordinators pass on reports.

A node skips an address in its map that it cannot parse, so a cluster that already has one starts. The entry is replaced by that node's next report, or goes when the node is removed.

An edge can still misstate a distance from its own region that nobody has measured yet. The failure timers then rise to their longest setting, three seconds, and no further.

## Cost

A host with more than 1,024 cores gets the share of one with 1,024. No format or protocol has changed.

## Tests

`UnusableAddressTest`, and `ForgedMessagesTest.toCoordinatorsAndMembers_noNodeThrowsAndTheMapStaysSound`. Both fail without the fix. The script exits 0.
