# One batch under a host's certificate ended a shard for good

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/host-key-ends-a-shard-for-good.js` sends a batch with an operation of no kind. Every replica threw on that log entry, and again after each restart.

## Cause

The leader logged a batch unchecked. Two more things threw as they were applied: a row of alarms of fewer than eight bytes, and an outbox's head that does not parse.

Other fields did lasting harm without throwing in the shard. A name of more than 65,535 bytes overflowed the length in a row's key. A damaged row of an outbox, or a key record with an unknown status, would throw in the object's next host. A tenancy could last for 24 days, and a host could open any number. The directory took any number for a name's home, and a move took any group for its target.

## Fix

`BatchCheck` has two checks. The leader makes the strict one before it logs a batch, and answers `FENCED` if it fails. Every replica makes the narrow one as it applies a batch. That one refuses only what no earlier version could apply, so old and new replicas never differ, and a log that holds such an entry is applied past it.

An operation with no kind but with an unknown field may be of a later version, and still stops the replica. No leader logs one any more. If an earlier version has logged a forged one, it cannot be told from a real one, and that shard has to be restored from a backup.

`TenancyAdmission` bounds a tenancy's length and epoch floor, and the number that a host has. The directory and moves accept only a shard that is in the node's map. A wake-up is sent on only to a host that has a tenancy.

## Cost

Each write is looked at once more on every replica, and twice more on the leader. A partition whose map does not have a new shard yet declines to make it a home, and the edge asks again. No format or protocol has changed.

## Tests

`ForgedBatchTest`, which fails without the fix, and `PartitionTest`. The script exits 0. `LoneShard` now puts its tenancy of an hour straight into the log, since no host may ask for one so long.

An independent review found that strikes and a tenancy's terms were stored at any size. Both are now bounded.
