# A dropped read of a key stopped a chain of objects for a second

Calm seed 5 of the bank storm showed it, after changes for speed had shifted the timing: the transfer `t24` timed out without any fault.

## How it showed

`t24` queued for 7.7 s at an account whose turn waited for the locks of `t9`. That held three accounts, and waited 1.7 s for a fourth which was idle for most of that time.

## Cause

The fourth had asked its shard for a key, and the table had dropped the read, as it may without a word. The host asked again only after a second, although the same leader had answered two later questions about keys within 80 ms.

## Fix

`GroupClient` repeats a question about a key once after 0.4 s, if a later one has been answered. A store that is only slow or silent gets no more questions than before.

Seed 5 then passes. That removes only 0.6 s of one wait, and shifts what follows. [Queues at busy objects](call-between-busy-objects-times-out.md) still make calls time out in other seeds.

## Cost

At most one further small read for a key whose answer is overdue. Loads of rows still wait their second, since they may be large.

## Test

`GroupClientTest.aLaterKeyHasBeenFound…` and seed 5 of `BankStormTest` fail without the fix.
