# An import keeps the records that a restore keeps

Testers found these.

## How it showed

- A name that was once erased was imported into another cluster, and erased there. The same import brought it back.
- A document was imported into a deleted Yjs room. An editor with the deleted one was let in, and its text came back.
- A large object that had changed counted as "there already". An untouched one with a map differed from its own export.

## Cause

A small object was created without a `RestoreHead`, which holds the count of erasures and the event at which the state was replaced. Sameness went by the restore's id for a large object, and by raw rows for a small one.

## Fix

Both ways of replacing state write the head. It also says how many erasures came with an import, and a line says which cluster counted its own. Another cluster's line is refused for a name that was erased here.

If an object exists with other rows, the command reads it, and compares a `StateDigest` of both sides.

## Cost

Each imported object has one more row of a few bytes. A repeated import reads each large object, and each that differs.

## Tests

The last three in `ImportedValuesTest`.
