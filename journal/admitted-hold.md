# The admitted items on object code and hosts

| Item | Outcome |
|---|---|
| Object code ends one host after another | [Fixed](holding-back.md) for lack of heap, crashes and `exit`. A host that vanishes, as by `halt`, takes a second with it. One that is slow to vanish [is left](holding-back.md#what-is-open), with an expected failure in `RunningCodeTest` |
| An effect's memory is not watched | It now costs one host for each hold. The JVM does not count what a virtual thread allocates, so the effect cannot be stopped sooner |
| Code uses up the threads | If the node halts for that, code that has just run out of threads is held. Only `RunningCodeTest` shows it, since a real run would starve a shared machine |
| A leak in small steps that outlives its classes | Left. No run is to blame at the end, and the next host starts with a free heap. `QuarantineTest.leakOutlivesTheReload_theNodeHaltsAndItsOtherObjectsAreNotBlamed` demands today's outcome |
| Code uses up the descriptors | A passing lack is fixed for [classes](bugs/effect-breaks-its-class-for-good.md) and [HTTPS](bugs/moment-without-descriptors-breaks-https-for-good.md). A lasting leak is left, and `hosts/leaked-descriptors-are-never-freed` is expected to fail. A reload whenever descriptors are scarce was considered and not built: clients' connections could then cause reloads, which abort effects |
| 256 stuck turns shut a method until a restart | [Fixed](bugs/stuck-turns-shut-a-method-until-a-restart.md) |
| 1,024 computing effects keep others from starting | Left, with `AllCarriersTakenTest`. [Two earlier attempts](bugs/busy-effects-stop-all-others.md) failed, and no third was built. Platform threads for the rest would only replace this bound by the machine's, at which the node halts |
| One TypeScript effect aborts all others | [It happens only once](bugs/one-typescript-effect-keeps-aborting-the-others.md) for each name |
| Hosts may not start on macOS | [Fixed](bugs/hosts-link-functions-of-linux-everywhere.md), but not tried on a Mac |
| Large SQL turns are quarantined on a small heap | [Fixed](bugs/large-sql-turns-are-quarantined.md) |
| TypeScript and Yjs turns take no room in the node's budget | Their writes always did, since all pass through `Turn`. A script's large reads and results [now do](bugs/hosts-copies-quarantine-an-object.md) |
| Values of just over 1 MiB run a node of 256 MiB out of memory | [Left](bugs/large-turns-end-a-small-node.md#what-is-open). To count each such value as the 2 MiB that it takes is untried |
