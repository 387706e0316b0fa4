# A Yjs array of millions of tiny values got its room quarantined

Somebody who attacked another fix found it, but whether that was its author or a reviewer was not recorded.

## How it showed

While the fix for [large frames](reader-freezes-an-edge-with-yjs-frames.md) was attacked. Eight writers each sent arrays of four million one-byte values, and a host with 1 GiB stopped the room's turn for its memory.

## Cause

A chunk's size was counted in encoded bytes, so one could hold 250,000 values. Each is an object once it is read, and a turn reads six chunks.

## Fix

Each value counts 16 bytes more toward a chunk's size.

## Cost

Such an array is stored in more chunks. Chunks that were written before are cut anew when they are next compacted.

## Tests

`MergedUpdatesTest.arrayHasVeryManyTinyValues_…`. The same attack then quarantined no room.
