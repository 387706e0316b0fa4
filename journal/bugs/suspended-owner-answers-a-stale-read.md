# An owner whose machine was suspended answered stale reads

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/suspended-owner-answers-a-stale-read.js` stops an owner for 20 s and takes that time out of its monotonic clock, as Linux does
for a suspended machine. Another host acknowledged a write meanwhile. The old owner woke, and answered reads with the value before that write.

## Cause

`TenancyClock` measured the time since the last renewal by `System.nanoTime` alone.

## Fix

A batch notes both clocks when it is first sent (`SendTime`). The host relies on its tenancy only while the time since then is within the limit
by both, and while the wall clock has not gone back to before that moment. Linux adds the time asleep to the wall clock before programs go on.
An answer that waited in a socket renews nothing, since the readings are those of the send. The shard still goes by its monotonic clock alone.

A pause that both clocks miss cannot be seen from inside, so that much of assumption 4 stays. Quorum reads need no clock.

## Cost

Each check of the lease reads a second clock. When a host's wall clock is set, its calls may wait for the next renewal.

## Tests

`SuspendedHostTest`, whose four cases of a waking host fail without the fix. The script and its control exit with 0.
An independent review read the fix for clocks that jump either way, and found no fault.
