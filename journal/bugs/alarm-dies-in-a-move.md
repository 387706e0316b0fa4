# A move killed an alarm that passed `now()` in a call

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

An object was moved while its alarm waited for a call. The alarm then failed with `key_reused` for ever (`checks/defects/alarm-dies-in-a-move.js`, a race).

## Cause

The lease was released between the call's answer and the turn's next run, so the new owner made a further attempt, with other readings of the clock.

## Fix

A further attempt now [gets the first one's readings](alarm-dies-in-a-failover.md). Besides, an activation that is retiring finishes a turn that has made a call before it gives up its lease.

## Cost

A move or a hand-over may wait for all of a turn's calls, which is at most 10 s, where it waited for one.

## Tests

The tests of [the failover](alarm-dies-in-a-failover.md), and the seeds of `TradingStorm` with moves. The script exited with 0 five times in a row, and so did its control once.
