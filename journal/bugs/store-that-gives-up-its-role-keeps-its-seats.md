# A store that was restarted without its role kept its seats for good

A tester of the operator's tools found it.

## How it showed

A node was restarted with `--roles edge,host`. It ran no replica, and yet passed `/readyz`. After 45 s its groups went on with two voters.
A new store in its region then never took its seats, and its drain never ended.

## Cause

The planner replaced a member only if the group was sound, or that member was silent or reported a stuck replica. This node reported, but had no replica to be stuck, and a group with two voters is not sound.
Readiness asked only the replicas that a node runs.

## Fix

A group that goes on with two voters may lose its third member, unless one of those two is stuck. That is the move that already replaces a dead third.
A node that runs no replicas fails `/readyz` for as long as a group names it, so that a rolling restart stops there.

## Cost

None. Such a node's edge still passes `/readyz/edge`.

## Tests

`ShrunkGroupsTest.theThirdRunsWithoutTheStoreRole…` fails without the fix, and `ReadinessTest` has the second rule.
`checks/defects/store-that-gives-up-its-role-keeps-its-seats.js` showed the bug, and now passes. It first waited for the very `/readyz` that was wrong. It now waits for `/readyz/edge`, and demands that `/readyz` fails.

A second tester ran the script, also with the roles edge, host and coordinator, and drained stores at random while groups had two voters. Nothing was found. The script's new wait is at least as strict as the old: it is shorter, every later demand is unchanged, and the demand on `/readyz` is new.
