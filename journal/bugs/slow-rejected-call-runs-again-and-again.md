# A slow independent call that was rejected runs again and again

The tester of the second record found this.

## How it showed

A message's turn waited 2 s for an independent call, which was rejected after 3 s. The message never ended, and held up its sender's later ones.

## Cause

Each retry got the saved rejection, insisted on another run of the call, and timed out again.

## Fix

The fix and its cost are those of [the rejected call that a failover applied](failover-applies-a-rejected-independent-call.md).

## Test

`IndependentFailuresTest` demands that a message's retry takes the saved rejection. The script is `turns/slow-rejected-call-runs-again-and-again`.
