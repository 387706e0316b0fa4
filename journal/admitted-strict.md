# Open bugs that had no test

These rows of [the known issues](../docs/known-issues.md) had no test, or only a script that CI does not run. Each new expected failure asserts the wrong outcome, or the cause of a wait.

| Item | Outcome |
|---|---|
| A second copy takes calls before format 4 | `SecondCopiesTest`. Its unreadable SQL rows, and a copy that only a move finds, have no test |
| A scopeless token's retry applies again after the key window | `PublicPathsTest` |
| The secret behind `randomId()` stays the same in an upgrade | `CoordinatorTest` |
| A cluster that 0.3.0 has restored runs a stranger's deployment | `CodeFollowerTest` |
| A host's key takes every vacant share | `ForgedBatchTest` |
| A flood over HTTP/2 holds up an honest connection | `Http2ConnectionTest` counts the turns that it waits |
| A repeat with `Tenure-Nulls` gets `key_reused` at an older edge | `ArgumentFormsTest`, which leaves the header out as that edge does |
| `backup` may fail on large results before format 4 | `LargePagesTest` shows several pages of 16 MiB on their way at once |
| A Yjs document takes no offline edit of over 32 MiB | `YjsSocketTest` |
| One region has all second replicas of another | `PlannerTest` |
| A long turn makes a transfer start again | `TransferWaitsTest`. The reading of the whole table has no test |
| Messages to 100,000 objects take over 10 s | `OutboxBacklogTest` counts the loads that set the pace |
| An object follows its callers minutes late | `RemoteCallersTest` shows the doubling pauses, which are the probable cause |
| A large migration's pages take their space twice | `SqlMigrationTest` |
| A read of a cleared map is not cut into slices | `SlicedScanTest` shows it within one memtable. A first attempt passed without the bug, since RocksDB jumped over the rows, so the test also counts its steps |
| A new shard waits for the registry's shard | That is meant, and `DeploymentFenceTest` demands it |
| A group of two voters is down if one crashes | That is meant, and `TwoVotersTest` demands it |
| A host of 0af4bc01 drops a message, or lets a room be uploaded again | No test. The fault is in code that is no longer in the tree |
| Deep recursion into SQL ends the JVM on macOS | No test. CI runs on Linux |
| Every route loses packets | No test of the wait, which comes from the kernel's TCP timers. `DetourTest` demands that the last route is used |
| Waits on full cores: a cold, starved or restarted host, edge or cluster, a full heir, a burst of new names, floods over HTTPS or of unread streams, dense Yjs edits, turns with many small writes, and saturated TypeScript | No test. They depend on real CPU time and on the JIT, which the simulation does not model |
| A shared disk stalls; restores and moves of small rows are slow | No test. These are rates of real disks and cores |
| A deaf region's writes wait just over 10 s; shares move in a level cluster; calls wait while many nodes drain | No test, since the causes are not known |
| Eighteen expected failures accepted any failed assertion | Each now asserts its wrong outcome |
| `KeyExpiryTest` ran only at format 1 | It also runs at formats 3 and 4, and its histories also with a peer whose clock agrees, so that the key clock can go back |
| On starved cores, `two-voters-ignore-a-third-that-has-every-write` ends with a shard that waits for the coordinators | Slow, and not stuck. With all three nodes on one core, the script's read timed out in four runs of five, and in all five the right value came within 75 s with no operator. In the two that were traced, the nodes took about 30 s to start, and the coordinators had a leader after about 50 s. Their own group needs no confirmed map, and `MapConfirmationClient` asks until it is answered |
