# A paced shard stops reads and small writes

A tester found it, before the release.

## How it showed

The archive's folder took 1.5 MB/s, and some clients wrote 8 MB a call. Once [the shard slowed its writes](../the-archive-belongs-to-the-cluster.md), a tiny write to another object waited for over 20 s, and reads got 503.

## Cause

A tenancy had one allowance, and no turn started while that was overdrawn. One large commit overdrew it for many seconds.

## Fix

Reads do not ask the allowance. Writes that the host expects to be small have a second one, which leaves out the commits that it expected to be large. The first still counts everything, so the sum keeps to the rate.

The host goes by the last turns of the same method. So a small call of a method whose output has lately been large still waits, and a method's first large commit on a host delays the small ones.

## Cost

A write reads one more flag.

## Test

`CommitStreamTest`.
