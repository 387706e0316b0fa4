# An edited SQL migration was deployed, and split the objects

- **Found by** a tester. The journal had admitted that an edit of a withdrawn migration's replacement went unnoticed.
- **How it showed:** All existing databases answered 500. After the rollback, those that were made meanwhile did.
- **Cause:** The cluster recorded nothing about SQL migrations.
- **Fix:** It records their checksums, and refuses code that differs. See [the design](../recorded-migrations.md).
- **Cost:** To mend a migration that has failed on every object's rows now takes `withdrawMigration` or `--forget`.
- **Test:** `RecordedMigrationsTest`, `MigrationSurveyTest` and `JavaPlacesTest`.
