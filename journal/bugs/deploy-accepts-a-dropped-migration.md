# A deploy accepts a dropped migration

- **Found by** a tester.
- **How it shows:** The code keeps its new type and loses its only migration. Older values read with null, and newer ones answer 500.
- **Cause:** Every version above the code's own was taken for that of code which had been rolled back.
- **Fix:** The record keeps a place's shapes in the order of their last use. A higher version is excused only if the code goes back to a recorded shape, or a rollback has come since.
- **Cost:** None. Code that drops a migration and has exactly the former type still passes for a rollback.
- **Test:** `RecordedShapesTest`.
