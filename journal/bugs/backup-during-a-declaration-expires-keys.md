# A backup during a declaration turned results into `key_expired`

**Found by** a tester, with `operator-limits/backup-during-a-declaration-expires-keys`. In a cluster that was restored from it, repeats of writes that were minutes old got `key_expired`.

**Cause.** A shard that hands a key's result on to a jurisdiction keeps a mark in its place. A backup leaves those marks out only once the purge has ended. Before that it has both rows, and a restore kept whichever came last.

**Fix.** A restore lets no mark replace a row that is there. So the result counts in either order, also from a backup of 0.4.0. A second tester still saw the bug in one run of four: a table does not show what the same log entry has written. The importer now remembers that.

**Test.** `HashedKeysTest.aBackupIsTakenWhileResultsAreHandedOn_noMarkReplacesOne`, which was seen to fail.
