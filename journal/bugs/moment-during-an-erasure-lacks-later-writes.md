# A moment during an erasure lacked what the name was given afterwards

A tester found it in 0.4.0.

## How it showed

A name was erased and written again. An export of a moment before the purge's base exited with 0 and lacked those writes, and the feed from its cursor never brought them.

## Cause

The purge kept the later commits in the files, but the reader scrubbed every change of the name. The purge also scrubbed the later state out of any base that had been written meanwhile.

## Fix

Both use `Sieve`. A mark says how often each name had been erased, and what follows that erasure stays, in the log and in bases.

## Cost

If the name moves to another shard before the purge's base, its rows there cannot be told from erased ones, and those moments are refused. Under a mark of 0.4.0, a later life that was scrubbed from a base and never written again is still missing from those moments.

## Test

`ArchiverTest.aNameIsWrittenBetweenItsErasureAndThePurge_…`, and the script `moment-during-an-erasure-lacks-later-writes`.
