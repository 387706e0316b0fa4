# A rename failed for the double quotes of another table

- **Found by** the tester of upgrades.
- **How it showed:** Outside a migration, `ALTER TABLE … RENAME` failed with "no such column" if a migration had put a text in double quotes into any table's definition. 0.3.0 ran it.
- **Cause:** Turns no longer take an unknown name in double quotes for a text, and a rename makes SQLite check the whole schema.
- **Fix:** An `ALTER TABLE` runs under the migrations' rule. SQLite reads an added column's expression by that rule in any case.
- **Cost:** As in 0.3.0, SQLite lets a turn drop a column that a view names in double quotes. Reading that view then fails.
- **Test:** `SqlMigrationTest.aMigrationHasLeftATextInDoubleQuotes_aTurnCanStillRenameAndDrop`
