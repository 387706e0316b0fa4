# A restore refused a database whose migration has the object's name

- **Found by** a tester, before any release had it.
- **How it showed:** A type's migration had `name()` in its text. `restore --object` refused each such object, although the code had never changed.
- **Cause:** Hosts learn a type's migrations from a sample name, and the command held every database to those.
- **Fix:** It first compares like with like: the sample's migrations as the past's registry has recorded them, and as they are now. A database is held only to those that have changed, so unchanged code is never refused.
- **Cost:** What 0.4.0 has backed up has no such record, and is restored unchecked, as it was then.
- **Test:** `ForgottenShapesTest`, and `operator-limits/restore-refuses-a-database-whose-migration-has-its-name.js`.
