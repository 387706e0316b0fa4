# Some erasing counted as a change

- **Found by** a tester of [the rule that tells a sweep from a change](restore-of-a-type-mistakes-sweeps.md).
- **How it showed:** Nearly all rows of a large FTS5 table were deleted. Once their words had been erased, `restore --type` set the untouched object back, and a repeated import said that it existed with another state. No row was lost.
- **Cause:** So long a step runs as upkeep, and `UpkeepRun` did not mark its commit as a sweep's.
- **Fix:** Upkeep that a sweep has demanded is committed as the sweep's own turns are.
- **Seen once, without a script, and not mended:** A second `restore --type` sets back again what the first has restored, if its erasing has resumed. After one keyed call, a repeated import takes such an object for another state.
- **Test:** `LongMergeTest`, and the script `third-fixes/long-merge-step-counts-as-a-change`.
