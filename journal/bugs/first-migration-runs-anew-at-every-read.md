# A first migration runs anew at every read

A tester found it. It is open, and 0.4.0 has it too.

- **How it shows:** A stored object has no database yet, as when a deploy first adds SQL. Its migration seeds a random code. Each read shows another code, and a call with the code just shown is rejected.
- **Cause:** `SqlTurn.connect` makes a new database a part of the turn, and `ObjectSql.save` drops it unless the turn writes. That suits an unused name, which a read must not create, but is also done for an object that exists.
- **What a fix needs:** `TurnState` has to tell whether the object exists, and a deleted one must not be brought back by a read.
- **Test:** `checks/defects/programs/first-migration-runs-anew-at-every-read.js`.
