# A key of an erased map stayed at the boundary between two files

We found it by reading the purge.

## How it showed

A base's file ended within an object's map. After `erase`, that file and the base's header still had one of the map's keys.

## Cause

Both record the key of the row at which the next file begins, and the purge rewrote only the rows.

## Fix

The purge cuts such a key down to the object's name (`Scrub.ofBoundary`). A reader still finds all of that object's files by it.

## Cost

None. A key that an erasure of 0.4.0 has left goes when its base is pruned, or when the name is erased again.

## Test

`ArchiverTest.aBasesFileEndsWithinAnErasedMap_…`.
