# The owner rings near alarms itself

## The problem

An alarm that was set for every 50 ms ran at 10 Hz. A shard looks for due alarms ten times a second, and sees the next one only when its commit is back from another region. So a faster search alone could not pass 12 Hz at 80 ms.

## The design

When a commit changes an object's alarms, and the first is within two seconds, the host sets a timer (`AlarmTimers`). The turn is the same as for a wake-up, so nothing about taking effect once has changed.

The shard still sees such an alarm as overdue, all the time. Its wake-up would find nothing, count the host as suspect, and hold a place in the shard's window for 200 ms, so a few hundred games would have starved dormant objects' alarms.
The host therefore answers that a timer has taken over, and the shard leaves the object alone for 500 ms.

| `bench/ticks`, 80 ms from the nearest region, on three cores | Rate | Lateness: median, p99 |
|---|---|---|
| 0af4bc01, one game, one run | 9.27 Hz | grows without end |
| One game, three runs | 20.00, 20.00, 19.99 Hz | 1.3, 1.2, 1.4 ms; 4.6, 1.9, 4.1 ms |
| 100 games, three runs | 19.98, 19.99, 19.99 Hz | 2.2, 1.6, 2.3 ms; 9.3, 7.8, 7.6 ms |
| 50 games on JVMs that had just started | caught up | 2.8 ms; 1.8 s |
| 1,000 games, one run | 16.5 Hz | 3.4 s; 4.3 s |

## What failed

An alarm must be due by the leader's clock too, so that one clock which jumps ahead rings nothing. The host knows that clock only from the readings in wake-ups.

1. The first version carried a reading forward on the monotonic clock. `AlarmTest`'s storm rang an alarm 106 ms early at seed 13. That storm jumps wall clocks ahead, and lets monotonic ones run a few percent fast, so the estimate outran the leader.
2. Discounting the drift was rejected on paper. At the rates that leases tolerate, a reading that is 500 ms old would make a tick about a whole period late.
3. Then a reading was carried forward by the slower of the host's two clocks, and was void once its wall clock had jumped. An alarm could still be early if the wall clock jumped a little *and* the monotonic clock was fast.
4. Now the host [asks for the leader's word](bugs/alarm-rings-early-by-the-leaders-clock.md#fix) for each time.

## What is left

A host's first tick on a shard waits for a wake-up, since it has no reading yet. While a shard is led from another region, ticks keep their rate, but are late by the one-way delay.
