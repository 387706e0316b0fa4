# A plain restore never delivered pending messages

- **Found by** the tester of the runbook.
- **How it showed:** After `restore` with neither `--hold` nor `--replace`, the backup's messages waited until somebody called their sender, or gave `--release`. None was lost.
- **Cause:** A dormant outbox is woken in the same way as an alarm, and hosts turned every wake-up away while alarms were held.
- **Fix:** A host turns wake-ups away only if messages are held too. The turn itself still rings no alarm. During a hold, a shard's search passes over objects whose outbox is not due.
- **Not taken:** With the change at the host alone, held alarms would fill the scheduler's window. Deferring them there would load each of their objects every ten seconds, and enough of them would still keep the outboxes waiting.
- **Cost:** During a hold, each search reads the lease of every object whose alarm is due. So the leader pauses for two seconds between searches meanwhile.
- **Test:** `HeldAlarmsTest`, and the script of this name in `checks/defects/operator`.
