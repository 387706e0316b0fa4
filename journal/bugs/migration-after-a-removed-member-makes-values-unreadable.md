# A migration after a removed member makes values unreadable

- **Found by** a tester.
- **How it shows:** Values from before the removal answer 500 once a migration takes a copy of the type that lacks the member.
- **Cause:** A migration's old type had to take the whole value, while the deploy compared it like any other reader.
- **Fix:** It now reads like any other. Such a value is read, and is replaced only if the member was unset, as before the migration.
- **Cost:** None.
- **Test:** `ShapeChangeTest`.
