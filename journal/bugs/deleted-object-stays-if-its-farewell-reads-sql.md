# A deleted object stayed if its last event read SQL

- **Found by** a tester.
- **How it showed:** A turn called `deleteObject()`, and then emitted what it had read by SQL. The object stayed in listings, with a new and empty database.
- **Cause:** A new database is kept if its turn writes anything, and events and messages counted.
- **Fix:** After a deletion in the same turn, only rows count.
- **Cost:** None.
- **Test:** `SqlMigrationTest.aTurnDeletesItsObjectAndEmits…`, and `record/deleted-object-stays-if-its-farewell-reads-sql.js`.
