# Moves and transfers were bounded only for each shard

It was found by going through the stores' buffers, after [a store had run out of memory](store-runs-out-of-memory-as-it-catches-up.md).

## How it would show

A shard could keep 16 MiB of unconfirmed pieces, 32 MiB of moving objects' commits, 64 MiB of a transfer's changes, and a page for each of 256 moves. A few busy shards could so fill a small heap.

## Fix

`CopyLimits` scales all four to the shard's part of a third of the heap. They are as before if the store has 384 MiB for each shard.

## Cost

On a smaller heap, a move or transfer of objects that write fast is given up sooner.

## Test

`HardMovesTest.storeHasLittleMemory…`.
