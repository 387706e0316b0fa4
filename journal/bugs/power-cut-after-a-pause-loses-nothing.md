# A power cut after a pause of the load lost nothing

**Found by** CI, which once failed `PlantedBugsTest` for `reused-file-not-synced`: torture saw no broken promise.

**Cause.** The harness, and not the product. The cut came a fixed time after the syncs had been slowed, and the planted bug loses only what no replica has yet saved in its own files, which is the last few tenths of a second. Torture's process carries the load and the network. If it pauses just then, as for a collection beside another run's checker, the nodes save everything.

CI's run left no history, so this is the likely cause and not a proven one. Nine runs on a very busy machine all caught the bug, with 26 to 1,201 violations. A run whose process was stopped for 4 s before the cut lost nothing.

**Fix.** The fault waits until every probe has had a write acknowledged under the slow syncs. It then lets no sync end, goes on for a second, and cuts. If the process has paused meanwhile, the syncs go on and it tries again, five times at most. The disks are as they would be at a cut, and the nodes have a second more in which to answer too early.

Hanging the syncs without waiting for writes was not enough: after the pause the groups were electing leaders, and acknowledged nothing.

**Test.** With the same stop of 4 s, `reused-file-not-synced` and `ack-before-sync` are now both caught. That was run by hand, once each.
