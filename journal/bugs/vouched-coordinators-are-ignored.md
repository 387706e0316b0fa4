# Coordinators that were vouched for numbered the map from 1, and were ignored

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

All three coordinators lost their disks, took the map from a store, and were vouched for. From then on no node could join, while `status` said that all was well.

## Cause

An empty group proposed the map that its node had as version 1. Every node had a higher version, and ignored it. Coordinators with old disks met the same.

## Fix

A leader that hears of a newer map than its own fetches it from a store or a coordinator (`MapRecovery`). It plans nothing and answers no operator meanwhile. It waits for every store to report, or to be silent for 10 s; while some group lacks a majority, it waits for `--repair-after`. It then commits the newest map whole, under a version that is a million higher, and so above that of any node which it has not heard.

The ids of removed nodes were only in the coordinators' table, so such a node could join again. The map now lists them, and each new leader adds those that an earlier version removed.

## Cost

The map grows by the id of each node that is removed. The log has a new kind of entry, which is written only in this case. A coordinator of the previous version ignores it, and falls behind, so finish an upgrade before vouching for coordinators.

## Tests

`CoordinatorTest`, whose cases failed without the fix. `checks/defects/vouched-coordinators-are-ignored.js` passes.

An independent review read the recovery for deposed leaders, repeated proposals and false reports, and found no fault. It found that a removed node could join again. `CoordinatorTest.groupIsEmpty_aNodeThatWasRemoved…` removes one, and then empties the table.
A second independent review added the ids that d105f5d5 had removed, with `OperatorRequestsTest.anEarlierVersionRemovedANode_…`, which failed without that.
