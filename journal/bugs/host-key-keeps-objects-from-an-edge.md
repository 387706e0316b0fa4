# One false redirect kept an object from an edge, even after the liar had gone

A tester of the clients and of security found it.

## How it showed

In `checks/defects/host-key-keeps-objects-from-an-edge.js`, a host answers one call with a redirect to a holder that is no node. 45 s after that host was killed, the edge still answered 503 for the object, while other edges served it.

## Cause

An edge goes around a hint once its host has been silent for 4 s. But it forgets a host that is not in the map in the very tick in which those 4 s end, so the wait began again and again.
The same could follow from a false tenancy in the name of a real host that was removed later.

## Fix

A host that the edge's map lacks counts as cut off at once, whenever the hint is used. The call goes to another host, and that host's answer replaces the hint. A redirect whose holder is empty, or longer than a node's id can be, leaves no hint.

## Cost

An edge whose map does not have a new host yet contests that host's objects, as it does those of any host that it cannot reach. Before, its calls waited for the map.

## Tests

`WrongShardTest.inARedirect_aHolderThatIsNoNodeIsNotWaitedFor` fails without the fix. The script and its control exit with 0.
The map in `LaneTest` gave a shard hosts that were not among its nodes, which no real map does. It now has those nodes, and the assertions are unchanged.

A second tester kept an edge on an old map while a host joined, took objects and was paused, and then paused the edge while another host joined. Each of 6,848 writes through two edges applied once and no read was stale, although the edge with the old map waited for objects that the other kept busy, so the fix holds. `LaneTest` is as strict as before: its assertions are the same, and it fails if an edge does not ping the other hosts of a shard, or resends too early.
