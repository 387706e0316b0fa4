# With certificates, a silent partition held up the new names of the others

## How it showed

In a review of [the shard's question to the directory](host-key-writes-in-the-wrong-shard.md), and then in two tests. Once a shard had 4,096 questions open to a partition that was down, it granted no new name of any partition.
A host also repeated each such claim in every batch for as long as the outage lasted, although the call had long been given up, and could not free its memory.

## Cause

All partitions shared one limit on open questions. A claim that was put off was repeated without end.

## Fix

Each partition has a limit of its own. A host gives up a claim that has been put off for 10 s if no call waits for it.

## Cost

A shard asks one partition about 1,024 new names at a time.

## Tests

`HomeProofsTest` and `WrongShardTest.theDirectoryIsSilent_…` fail without the fix.
