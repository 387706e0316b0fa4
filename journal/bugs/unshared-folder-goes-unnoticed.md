# Nobody noticed a folder that the stores did not share, and a stop left changes behind

The authors had admitted both.

## How it showed

Stores that each had a folder of their own reported no trouble, and no moment could be restored. The changes of the last 2 s before all stores were stopped reached the archive only after their next start.

## Cause

No store looked for anything that another had written. A store that stopped did not wait for its archivers.

## Fix

The first writer leaves a random mark in the place. Leaders report the marks that they see, and if two have none in common, `status` fails and no purge is settled. A store that is stopped delivers before it hands its groups over.

## Cost

A stop takes up to a second longer, within the same limit. A store's folder is looked at only once it leads. Stores that are killed, or stopped while clients write, still leave their last changes behind.

## Test

`ArchiveStoresTest`, and `ArchiverTest.aStoreIsAboutToStop_…`.
