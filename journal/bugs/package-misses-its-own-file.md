# A package missed its own file, and saved another tax

- **Found by** the second tester of the clients and connectors.
- **How it showed:** `require(path.join(__dirname, "rates", country))` failed, and the package fell back on a rate of 0.
- **Cause:** [The guard](package-loses-a-module-and-saves-another-date.md) looked only at relative names.
- **Fix:** A name below `__dirname` counts as relative.
- **Cost:** None.
- **Test:** `loading.test.ts`
