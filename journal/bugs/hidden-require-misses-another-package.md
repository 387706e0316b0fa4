# A package did not find another one, and computed something else

- **Found by** the tester of the clients and connectors, as the rest of [a lost module](package-loses-a-module-and-saves-another-date.md).
- **How it showed:** A package that loads another by an alias of `require`, or through `eval`, was told that it is not installed, and caught that.
- **Cause:** esbuild bundles only what it sees, and a host has nothing but the bundle.
- **Fix:** A hidden `require` now finds each package that any module requires plainly. The build also lists the packages that Node would find. If one of those is missed, the turn or the loading fails, and says which line to add.
- **Not chosen:** Bundling all of a package's dependencies would take in tools and native add-ons. An `import` does not count, since it may give another file than `require` does.
- **Cost:** The names take room in the bundle. A project whose package did without such an installed one needs that line.
- **Tests:** `loading.test.ts`.
