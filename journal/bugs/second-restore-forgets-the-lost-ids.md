# A second restore forgot that ids were lost

- **Found by** the tester of the clock of retries.
- **How it showed:** A backup by 0.3.0 with half-done calls was restored, backed up, and restored again. The clients' retries then charged twice, with other random ids.
- **Cause:** Only the first restored cluster's map said that [the secret behind the ids was lost](restore-charges-twice-with-random-id.md). Its backup had a secret, the new one, and so looked complete.
- **Fix:** The manifest has `inheritsLostIds`, and each restore puts that into its map again. It concerns only records from before format 4, so newer calls are retried as usual.
- **Cost:** One member in the manifest.
- **Alarms, hooks and messages:** At first only `restore` guarded those, and only the first restore. Now the host holds any work from before format 4 that has drawn an id and comes to an independent call, however many restores lie between.
- **Test:** `BackupWriterTest`, `NamingOldCallsTest`, and `retries/second-restore-forgets-the-lost-ids`.
