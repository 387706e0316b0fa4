# Two stores that started without their volumes elected a third that was behind

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

c was down for 100 writes. All three stores restarted, a and b with empty folders. c was elected and served old state, and when the volumes returned, their logs had a lower term and were overwritten.
`checks/defects/two-missing-volumes-roll-a-shard-back.js` read 1 where 101 had been acknowledged.

## Cause

The gate stayed shut only if *every* log was empty. Two empty replicas are a quorum too, and may have been the only ones to hold a write.

## Fix

As part of [one rule for quorums that may have forgotten](two-old-disks-erase-the-third.md#fix), a gate stays shut while the voters that started empty are a quorum of a group that has held data. It names them, and asks for one of their disks or for `vouch`.

A replica counts as emptied until it has reached its floor, and not merely until its first entry arrives. `RefillMarker` keeps that in the file `meta/refilling`, so that a restart in mid-refill does not hide it.

## Cost

Availability. Two disks of a group that are lost for good, the second before the first is refilled, now need `vouch`, even if the third replica has everything. It cannot know that.
The same holds if one disk is lost while another voter is so new that it has not been sent its first entries, as after a crash in the second in which its group was founded.
The format gains one empty file, which the earlier version ignores.

## Tests

`testing/models/moves.pml` loses an entry with `MISSING_VOLUMES COUNT_EMPTY_DISKS`, and holds with the rule. In `ForgetfulQuorumTest`, `twoStartWithoutTheirVolumes_…` and `oneIsHalfRefilled…` fail without the fix. The script and its control exit with 0.
An independent review tried new groups, and found that [founders were taken for emptied](founders-wait-for-an-operator.md).
