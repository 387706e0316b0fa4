# Future alarms hid the outboxes of a fast clock

A tester found it.

## How it showed

A store's wall clock was an hour ahead when its region was lost. Saved messages then waited while the new leader read the 120,000 alarms of that hour.

## Cause

`OutboxSweep` looks for wake-ups that are too far ahead. It reads all future rows in order, at 1,280 a second, and wakes each such outbox once. These lay a minute ahead, on its first page. But their wake-ups came to nothing, probably because the dead host's leases had not ended yet, and the next sweep began too late. Outboxes beyond the alarms would have waited as long.

## Fix

While that sweep is under way, a second pass reads the 40 s below the latest wake-up that the replica has seen, every two seconds. A clock that is ahead by a fixed time has put all of its wake-ups there. A first version ran that pass only for outboxes that the sweep had yet to reach, and the script still failed. Reading all rows faster would have loaded every new leader, right after a failover.

## Cost

None while clocks are sound. A leader that has restarted since those wake-ups were logged, or that has seen an even later one, still needs the whole sweep.

## Tests

`LongPastTest.manyAlarmsLieInTheFuture_aLateOutboxIsWokenSoon_andAgain`, and `checks/defects/core/future-alarms-hide-outboxes-of-a-fast-clock.js`.
