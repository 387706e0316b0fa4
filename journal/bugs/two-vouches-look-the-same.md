# Two vouches could look the same

The tester of the operator's tools found it by reading.

## How it showed

An operator vouches for one disk, takes a backup, and later vouches for another disk that missed the first vouch. `restore --object` could then take the backup for the cluster's past, and a repeated call would apply twice. Unit tests showed both causes.

## Cause

A vouch skips a random number of terms, but the map rounded the result to one of four values. And a map that had outlived both vouches kept the higher term, which was the first one's about half the time.

## Fix

The map keeps the exact term that a leader first reports after a skip. A vouch skips from the map's term if that is higher than the disk's.

A much wider skip was the first idea. `PeerClient` makes its ids from 32 bits of the term, so terms have to stay small.

## Cost

If the map is lost too, two vouches still agree with a chance of one in a million for each shard. They must agree in all shards to do harm.

## Test

`CoordinatorTest.leaderOfAGroupHasSkippedTerms_theMapKeepsTheFirstTermAfterTheSkip`, and `RestartGateTest.operatorVouchesForADiskThatMissedAVouch_itSkipsFromTheTermInTheMap`.
