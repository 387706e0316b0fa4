# `status` said ok although no node was a host any more

It was found by a tester of the operator's tools.

## How it showed

Every node was restarted without the host role. No object was served, and `status` exited with 0 (`checks/defects/status-overlooks-a-cluster-without-hosts.js`).

## Cause

A shard keeps its old hosts in the map if there is no other. `status` asked only whether those were silent.

## Fix

It also asks whether they still have the role. This costs nothing.

## Tests

`StatusTest.aShardsLastHostHasGivenUpThatRole…` fails without the fix, and the script exits with 0.
