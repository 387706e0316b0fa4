# `erase` left idempotency keys

A tester found it.

## How it showed

After `erase` had exited with 0, the archive and the stores' tables had the erased objects' opaque keys as text, if their turns had made an independent call.

## Cause

A result that may yet be replaced is filed under its key's text, and so is its mark. The marks stayed for good. And the history recorded the purge's deletions of those results, which came after the erasure and so passed for a later life's.

## Fix

A purge has one more step. It replaces each such mark that has no result by the key's hash, which refuses the same calls. Scrubbing does the same in the archive, and drops the deletions of results and marks.

## What is left

[Keys of an early release's forms](erase-keeps-a-key-of-43-characters.md) were mended later. By reading, an object that moves to another shard in the middle of its purge keeps its marks. A moment from a base that was taken during the purge refuses the retry of a later life's half-done call.

## Cost

Each round of erasures reads the marks of every shard once.

## Test

`ErasureTest.aTurnThatCalledIndependently…`, `ScrubTest`, and `checks/defects/second-fixes/erase-leaves-idempotency-keys-in-the-archive.js`.
