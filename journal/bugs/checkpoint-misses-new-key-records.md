# A checkpoint could leave out new key records, so that a repeat applied twice

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A call was acknowledged while a checkpoint waited for compaction. After all stores had crashed, a repeat under the same key was applied again.

## Cause

RocksDB's atomic flush lists the column families first, and then waits until a flush would not stall writes. A family of key records that began during that wait was not flushed, while the state and the applied index were. Those entries were never replayed.

## Fix

A checkpoint makes sure, before its flush, that a family is ready for new rows. Only the end of a checkpoint closes a family, so none can begin during the flush. An empty family is never taken for full, so a table without key records keeps a single one.

## Cost

One empty column family in each table that has no key records. The format is unchanged.

## Tests

`StalledFlushTest` holds a flush back and writes the first expiring row meanwhile. Without the fix its checkpoint had the state and lacked the row. `checks/defects/checkpoint-misses-new-key-records.js` passes. An independent review read how the empty family is dropped and reopened, and found no fault.
