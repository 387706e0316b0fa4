# An older release could meet an unfinished sorted run

[The journal](../sorted-runs.md) admitted it. It was never seen on a running system.

## How it would show

A store crashes while it takes in a sorted run, during an upgrade from 0.2.0 or earlier, and is started on that release again. That release does not finish the run. So it has the results of keys whose commits it has yet to apply again.

## Cause

Sorted runs were used before the cluster's format kept older releases out.

## Fix

A table makes no sorted run until its log has reached format 3 (`StampedMachine`).

## Cost

During such an upgrade, writes go through RocksDB's memory tables, as they did in the older release.

## Test

`SortedRunTest.anEarlyReleaseMayYetOpenTheTable…`.
