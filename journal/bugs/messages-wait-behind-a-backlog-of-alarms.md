# After a failover, messages waited behind a backlog of alarms

A tester found it.

## How it showed

A node was killed while its shard worked off 400,000 alarms of one instant. Other objects' saved messages, and their alarms of that moment, waited until the whole backlog had rung.

## Cause

During a backlog a leader looked only once at each row that had just fallen due. A row that fell due while there was no leader, or whose wake-up went to the dead host, was left to the search for the oldest.

## Fix

During a backlog, `RecentSearch` reads the last minute's rows from the present backwards, and starts again every two seconds. What it finds gets a third of the wake-ups. No stored data has changed.

## Cost

A backlog's alarms ring from both of its ends during its first minute. A row that lies between two backlogs still waits for one of them.

## Tests

`AlarmTest.aBacklogNeverEnds_andALaterAlarmsFirstWakeUpIsLost_thatOneStillRings`, and `checks/defects/core/failover-leaves-messages-behind-a-backlog-of-alarms.js`.
