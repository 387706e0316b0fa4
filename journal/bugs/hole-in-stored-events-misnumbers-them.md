# A hole in the stored events would have misnumbered them

- **Found by** the tester of clients, by reading. It was not seen on a running cluster.
- **How it showed:** With the row of event 3 missing, events 1 and 2 were sent as 2 and 3. Rows may be missing while an object leaves or arrives at a shard that an edge still asks.
- **Cause:** `Contents.events` numbered a page backwards from its last row.
- **Fix:** A page takes its number from its first row, and ends at a hole. The next page begins with a reset if the hole is still there.
- **Cost:** None.
- **Test:** `ShardTest.whenAnEventsRowIsMissing_thePageEndsThere_andNoEventGetsAnothersNumber`
