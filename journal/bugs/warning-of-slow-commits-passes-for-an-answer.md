# A warning of slow commits could pass for a lost answer

The tester of the record found it by reading.

## How it showed

In a unit test with commits of 3 s, the leader repeated `APPLIED` for a batch that had a claim, without the outcome. By reading, a host that had missed the true answer would never decide that claim, and would not notice that an inherited one was put off.

## Cause

[The warning](slow-commits-outlast-every-tenancy.md#a-later-change) named the tenancy's last batch, whose operations the leader no longer has.

## Fix

It names batch 0. Every host, also one of 0.3.0, takes the commit time from it, and does not take it for an answer.

## Cost

None.

## Test

`ShardTest.commitsOutlastATenancy_theWarningCannotPassForALostAnswerToItsClaims`.
