# An alarm that collected two failures got over neither

The author of [the fix for a card that was charged beside its fallback](invented-null-pays-beside-the-fallback.md) found it. With rejections d105f5d5 did the same, but it got over timeouts.

## How it showed

An alarm paid three accounts, noted that two of them had rejected their payments, and threw. It failed in every attempt, even after both had recovered.

## Cause

A turn insisted on a failed call only if a rehearsal returned in which that one call succeeded. Here the other failure still made it throw.

## Fix

If no single success helps, the host takes all the turn's old failures, and drops one after the other if a rehearsal returns in spite of it. The turn may have made up for such a failure by a fallback.
It insists on those that are left if a last rehearsal returns and makes all the later calls (`Replay.keepThoseThatMatter`).

## Cost

An attempt that fails with several old failures is rehearsed up to four more times for each of them. No rehearsal makes a call.

## Tests

`FurtherAttemptsTest.alarmCollectsTwoRejections…` and `twoOfThreeRejections…` fail without the fix. The second has a fallback that must not be paid beside its first choice.
