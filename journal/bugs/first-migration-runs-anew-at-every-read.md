# A first migration ran anew at every read

- **Found by** a tester. 0.4.0 has it too.
- **How it showed:** A stored object has no database yet, as when a deploy first adds SQL. Its migration seeds a random code. Each read showed another code, and a call with the code just shown was rejected.
- **Cause:** `SqlTurn.connect` made a new database a part of the turn, which dropped it unless the turn wrote. That suits an unused name, which a read must not create, but was also done for an object that exists.
- **Fix:** If the object existed before the turn and its transaction, the first migrations get a commit of their own, as later ones do. Upkeep ends the run, and with it a kept instance and its sockets. So a run that can wait, as a kept instance's always can, saves them on its way instead.
- **Cost:** One more commit for each such object, and one more run of that call. A name that does not exist still runs them at each read, since nothing may be stored for it.
- **Tests:** `SqlMigrationTest`, the test kit's `KeptInstancesTest`, and `programs/first-migration-runs-anew-at-every-read` in `checks/defects`.
