# A renamed cell was deployed, and read as empty

- **Found by** a tester.
- **How it showed:** A replace-all renamed a cell's string. Every balance read 0, and deposits were out of sight after the rollback.
- **Cause:** `ShapeHistory.objectionsTo` walked only the new code's fields.
- **Fix:** A recorded field that is gone is an objection if its type gains a field, as with the members of a value.
- **Cost:** After a field has been removed, the next deploy that adds one needs `--forget` once.
- **Test:** `RecordedShapesTest`.
