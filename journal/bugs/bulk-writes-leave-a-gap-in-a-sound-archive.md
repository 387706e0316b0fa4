# Bulk writes left a gap in an archive whose place worked

A tester found it in 0.4.0.

## How it showed

One shard took about 65 MB/s for 45 s. Its history had a gap of 25 s with confirmed writes in it, and `status` exited with 0.

## Cause

One thread compressed and wrote the files, at about 30 MB/s. Nothing slowed the writes, and the shard dropped all beyond 1 GiB.

## Fix

A file's blocks are compressed side by side. While the place works, the shard tells hosts how much they may send (`WritePace`), and puts off arriving moves and transfers. An open gap makes `status` exit with 1.

## Cost

Calls of a shard whose archive is more than 128 MiB behind wait or get 429. A place that hangs is taken to work for 8 s more.

In one run with three nodes on four cores, a folder kept up with a shard that took 57 MB/s, and 77 MB/s over its best 5 s. The cores were the limit, so the archive's own is not known. With a bucket that took 400 ms for each file, two shards were slowed to 19 MB/s together, and no small write waited for more than 1.7 s.

## Test

`WritePaceTest`, `CommitStreamTest.theShardsArchiveIsBehind_…`, `ArchiverTest.thePlaceFails_…`, and the scripts `bulk-writes-leave-a-gap-in-a-sound-archive` and `slow-place-slows-only-the-flood`.
