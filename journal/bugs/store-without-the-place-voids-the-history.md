# A store or a jurisdiction without its place voided all earlier moments

A tester found it in 0.4.0.

## How it showed

After a store had joined without `--archive`, or a jurisdiction had been declared without `--archive-of`, no earlier moment of the whole cluster could be restored. Under such a leader `erase` also skipped the archive, and exited with 0.

## Cause

Each store decided by its own flags whether a shard had a history. A shard whose first entry had no time had no birth, so a reader could not tell that it had not existed. A leader without the place said that its purges were done.

## Fix

[The map says what the archive must hold](../the-archive-belongs-to-the-cluster.md), and when each shard was made. A leader without the place is an outage.

## Cost

Turning the history off takes `--archive none`. A jurisdiction without a place keeps up to `--archive-waiting-bytes` for each shard until it is given one or `none`. Moments that 0.4.0 has already voided stay refused.

## Test

`ArchiverTest.theLeaderLacksThePlace_…`, `ArchivePlannerTest`, `RestorableMomentsTest`, and the scripts `new-store-without-the-flag-voids-all-history`, `jurisdiction-without-a-place-blocks-every-restore` and `erase-skips-the-archive-under-a-leader-without-one`.
