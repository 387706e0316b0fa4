# One flipped bit in a MANIFEST hung a replica, and its shard waited for it

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

All stores restarted, and on one the type of a MANIFEST record had changed. That replica stayed at "Opening its files", and its two sound peers waited for its answer for good.

## Cause

RocksDB's reader never gets past a record whose type belongs to a recycled write-ahead log. It looks at the type before the checksum.

## Fix

Before any database is opened, also to check a checkpoint, `Manifests` walks the headers of its records. A type that a MANIFEST cannot have counts as damage.

## Cost

The MANIFEST, of about 4 MiB at most, is read once more at each opening.

## Tests

`DamagedManifestTest` tries every such type on a table and on a checkpoint. It hung without the fix. `checks/defects/flipped-bit-in-a-manifest-stops-a-shard.js` passes. An independent review read the walk for padding, torn tails and damaged lengths, and found no fault.
