# A scrubbed history keeps idempotency keys

A tester found it.

## How it showed

After a jurisdiction held, the archive outside still had its objects' idempotency keys as text, if their turns had made an independent call. An erasure scrubs with the same code.

## Cause

A scrubbed commit kept every deletion of one of the host's rows. The row of a call's log is named after the call's key. So is the row of a key's result, which a move deletes, and that deletion was kept too.

## Fix

A deletion stays only if a write of that row would. A purge also does this to what 0.4.0 has scrubbed.

## Cost

None.

## Test

`ScrubTest`.
