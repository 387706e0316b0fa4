# After damage to two logs, the `vouch` that `status` advised stopped both replicas

## How it showed

An independent review flipped a bit near the end of the logs of a and b, while c was behind. The group rightly waited, and said to run `vouch` to go on without the last entries.
After that, a and b each said *It has stopped, because its group has lost writes*. To follow that advice too would have thrown away the sound part of their logs, which c lacked.

## Cause

A replica [notes how much of its log is committed](replicas-differ-after-a-false-vouch.md). It stopped to protect all those entries, even ones that it no longer had.

## Fix

The note still keeps the gate shut. But a replica stops only for entries that its log or its table holds. Once its log has a later leader's entries in place of the lost ones, it ignores the note, which would otherwise stop it at its next start.

## Cost

None.

## Tests

`DamagedTailsTest`, which failed without the fix.
