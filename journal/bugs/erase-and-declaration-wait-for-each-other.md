# `erase` and `jurisdiction add` waited for each other

- **Found by** a tester.
- **How it showed:** 2,000 objects were erased while a declaration was bringing them in. Neither command had ended after four minutes.
- **Cause:** A target takes no object that awaits a purge, but the source began such moves all the same, and gave each up after 3 s. A shard's purge begins only when none of its objects is moving, and some always were.
- **Fix:** A source begins no move of an object that awaits a purge.
- **Cost:** None.
- **Test:** Only the script `third-fixes/erase-and-declaration-wait-for-each-other.js`. A system test with 3,000 objects passed without the fix too.
