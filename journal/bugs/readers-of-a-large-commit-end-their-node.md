# The feed's readers share a bound on memory

A tester found this.

## How it showed

Four readers followed the feed past one commit of 14 MB. Their node had a heap of 512 MiB, and ended with an `OutOfMemoryError`.

## Cause

Each reader built its page in several whole copies, and nothing bounded the readers together. A Java value's shared parts are shown in each place, so even small commits could give lines of any size.

## Fix

A page is a chain of its entries' bytes. A node builds one page at a time for each 384 MiB of heap. A page ends once it has 4 MiB, and a line gives further values only as `stored` once it has 24 MiB.

## Cost

On a small heap, readers wait for each other's reads of the archive. A reader still holds one commit of each shard, however large.

## Tests

`ChangeLineTest` has the bound on a line. Only `checks/defects/archive/readers-of-a-large-commit-end-their-node.js` shows the whole.
