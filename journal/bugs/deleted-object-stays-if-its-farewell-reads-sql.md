# A deleted object stayed if its last event read SQL

- **Found by** a tester.
- **How it showed:** A turn called `deleteObject()`, and then emitted what it had read by SQL. The object stayed in listings, with a new and empty database.
- **Cause:** A new database is kept if its turn writes anything, and events and messages counted.
- **Fix:** After a deletion in the same turn, it is kept only if the object has a row again. A first fix went by a flag that any write of a key set, and a tester brought the object back by removing a map's entry.
- **Cost:** None.
- **Test:** `SqlMigrationTest.aTurnDeletesItsObjectAnd…`, `record/deleted-object-stays-if-its-farewell-reads-sql.js` and `operator-limits/deleted-object-returns-after-a-query-and-a-removal.js`.
