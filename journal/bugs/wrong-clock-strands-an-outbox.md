# A wrong wall clock and one crash stranded an object's messages and effects

It was found by a tester of the core.

## How it showed

A node's wall clock jumped a day ahead. It acknowledged a turn that started an effect, and was killed. The effect did not run again until somebody called the object (`checks/defects/wrong-clock-strands-an-outbox.js`).
The same happened if the survivors' clocks were behind.

## Cause

An outbox holds the wall time at which its shard will wake the object. The next leader compared that with its own clock, so the wait was as long as the clocks differed.

## Fix

No owner puts a wake-up more than 30 s ahead. So a leader now wakes at once any outbox whose time is over 40 s ahead of its own clock, and the owner then sets a sound time (`OutboxSweep`).
A smaller error delays an outbox by at most 40 s.

## Cost

A replica that leads for the first time since it started reads all the future rows of its alarm index once, with their leases, at up to 1,280 rows a second. An outbox behind many alarms waits for that.
After that it reads them only if an outbox's time is too far ahead. No format has changed.

## Tests

`EffectsTest.clocksWereAhead…` fails without the fix, and the script exits with 0, also with `--behind`.
