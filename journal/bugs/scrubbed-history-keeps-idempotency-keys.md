# A scrubbed history keeps idempotency keys

A tester found it.

## How it showed

After a jurisdiction held, the archive outside still had its objects' idempotency keys as text, if their turns had made an independent call.

## Cause

The row of such a key's result is named after the key. The log records that row's deletion, and scrubbing kept every deletion outside the object's state.

## Fix

Scrubbing replaces that change by one that does nothing.

The mark of such a key spells it out too, so an object that has gone into a jurisdiction now loses those marks. An erased object needs its marks, so [those become hashes](erase-leaves-idempotency-keys.md).

## Cost

None.

## Test

`ScrubTest`.
