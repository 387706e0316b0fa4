# Some erasing still counts as a change

This bug is open, and loses no row.

- **Found by** a tester of [the rule that tells a sweep from a change](restore-of-a-type-mistakes-sweeps.md).
- **How it shows:** Nearly all rows of a large FTS5 table are deleted. Once their words have been erased, `restore --type` sets the untouched object back, and a repeated import says that it exists with another state.
- **Cause:** So long a step runs as upkeep, and `UpkeepRun` does not mark its commit as a sweep's.
- **Seen once, without a script:** A second `restore --type` sets back again what the first has restored, if its erasing has resumed. After one keyed call, a repeated import takes such an object for another state.
- **Test:** Only the script `third-fixes/long-merge-step-counts-as-a-change`.
