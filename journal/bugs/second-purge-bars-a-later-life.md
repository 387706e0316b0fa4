# A second purge barred the history of a later life

- **Found by** a tester.
- **How it showed:** A name was erased, used afresh, and restored into a new cluster, where the same `erase --id` was run again. `restore --type` to an earlier moment then passed over the object and exited with 0, and `--object` said that it had been erased since.
- **Cause:** A repeat in a restored cluster purges again. A restore took any later purge of a name for a later erasure.
- **Fix:** It compares the purge's count of erasures with that of the object at the moment.
- **Cost:** None.
- **What is left:** By reading, if the later life moves to another shard before the second purge, the moments in between are refused.
- **Test:** `DivergedCopyTest`, and `checks/defects/third-fixes/repeated-erase-in-a-restored-cluster-bars-a-later-lifes-history.js`.
