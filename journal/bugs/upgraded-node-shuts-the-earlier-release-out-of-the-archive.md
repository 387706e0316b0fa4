# An upgraded node shuts the earlier release out of the archive

Two testers found it, before the release.

## How it showed

As soon as one store of a cluster of 0.4.0 had the new release, the feed on the other nodes answered 409. If that store went back, 0.4.0 could neither export nor restore the present, and its erasures did not end.

## Cause

Each file of the log named the newest format of the build that wrote it, and a build refuses a format above its own.

## Fix

A file names the cluster's format, as a base already did. A purge that rewrites a file keeps its format.

The rest of what is new in the archive was checked against 0.4.0's readers, by reading. They skip the new names in `shards/`, the copies of headers and the counts in a mark of removal, and they take any number for a base's file.

## Cost

None.

## Test

`ArchiverTest.theUpgradeIsNotOver_theLogsFilesHaveTheClustersFormat`.
