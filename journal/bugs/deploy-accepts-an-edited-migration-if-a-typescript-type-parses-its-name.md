# A deploy accepted an edited migration if a TypeScript type parsed its name

- **Found by** a tester, with `checks/defects/fixes/deploy-accepts-an-edited-migration-if-a-typescript-type-parses-its-name.js`.
- **How it showed:** The deploy passed, and every stored object answered 500.
- **Cause:** The survey's only sample name made the constructor throw above its migrations.
- **Fix:** It tries the same names as Java's survey, until the constructor takes one.
- **Left:** If it takes none, its later migrations stay unseen, as in 0.4.0, and only the databases check them.
- **Test:** `MigrationSurveyTest`.
