# After a move and a restore, a retry could say `applied: "no"` although its first attempt had called another object

Who found it was not recorded.

## How it showed

By reading. A keyed turn calls another object and is cut short, which leaves [a record that says so](refused-call-has-charged-another-object.md). The object moves, and a backup is restored. The retry then leaves the call out, and is rejected.

## Cause

The results of UUIDv7 keys stay in the shard that the object has left, so one key can have records in two shards. A restore dropped every record of a moved object that leaves its key free, lest it replace a later result.
A host that asked both shards also took whichever such record came first.

## Fix

A restore keeps a record that tells of a call, unless another shard has a result under the same key (`MovedObjects`). A host prefers that record to one that tells of none (`KeyLookup`).

## Cost

A backup that has such a record of a moved object is read once more before it is restored.

## Tests

`MovedObjectsTest.anEarlierHomeHasUnfinishedTurns...`, whose record was dropped before.
An independent review saw that test fail without the change to `MovedObjects`, and added `KeyLookupTest` for the host.
