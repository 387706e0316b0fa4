# A backup of large results failed

- **Found by** the tester of the runbook.
- **How it showed:** With 72 keyed results of 16 MB, or 108 of 8 MB behind a link of 8 MiB/s, `backup` failed and blamed a group for not answering.
- **Cause:** The command asked for 128 pages at once, and counted each as 512 KiB, although one row may have 16 MiB. The answers exceeded the node's budget for connections, so it closed them half sent, and their repeats too.
- **Fix:** Downloads pass a `TransferRoom`, as uploads do. It admits at most 24 MiB for all groups, and less on a slow link. From format 4 on, the plan of the next pages names their sizes. Those also bound what the command reads ahead.
- **Not fixed:** Before format 4 the sizes are unknown, and each page counts as 512 KiB. Only the time that pages take then limits their number, so such a backup may still fail. It says so, and harms nothing.
- **Cost:** 24 MiB are on their way instead of 64 MiB, which allows about 300 MiB/s over a round trip of 80 ms. A backup takes about five round trips to reach its rate.
- **Test:** `LargePagesTest`, `ExporterTest`, and the two scripts `backup-of-large-results-fails*.js` in `checks/defects/operator`.
