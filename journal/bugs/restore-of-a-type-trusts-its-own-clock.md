# A restore of a type trusts its own clock

A tester found it.

## How it showed

With its clock 20 minutes ahead, `restore --type` failed with "after the archive's history".

## Cause

It waited for the archive to reach the present by that clock.

## Fix

It takes the earlier of its own clock and a node's, which `/v1/admin/cluster` now gives.

## Cost

One more request.

## Test

`WrongClocksTest`.
