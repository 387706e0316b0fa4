# A migration saved a column's name as its value

- **Found by** a tester, with what drizzle-kit 0.31.11 generates.
- **How it showed:** A table gained `price` while another column changed. Every row got the price `'price'`.
- **Cause:** The script selects the new column from the old table, and migrations let SQLite take an unknown name in double quotes for a text.
- **Fix:** A deploy refuses a new migration that relies on that. Any other fails where it would save the name from stored rows. See [the design](../recorded-migrations.md).
- **Cost:** An earlier `UPDATE t SET a = "text"` that a stored database has not had yet fails there, until it is withdrawn.
- **Test:** `QuotedNamesTest`, with drizzle-kit's own files, and `RecordedMigrationsTest`.
