# The round that halves the cost of a request

This page says where the round has ended, and what is left. The goals were half of 02eea3b8's CPU for a request, a p99 of 12 ms above the floor, and a lost region back in 5 s. **None of those is met in the worst of three runs.** The CPU is 0.48 to 0.61 of the older one. [The benchmarks](../BENCHMARKS.md#this-release) have the figures.

## Wrong answers

The known ones are mended: [named calls](named-calls.md), [presence](presence-as-saved-work.md), [declared defaults](declared-defaults.md), [recorded shapes](recorded-shapes.md), [old keys](old-keys.md), [SQL's deleted rows](sweeping-sql-pages.md) and [the rest](../CHANGELOG.md).

The new data path and the new features brought bugs of their own. All of these are mended, and none was in a release.

| Bug | Found by |
|---|---|
| [A stored row could be read as empty](bugs/cold-table-shows-rows-as-empty.md). That halted a node, and by reading could have lost an object's state | a tester |
| A new name waited for good after the directory had dropped its entry | the suite |
| An activation missed that its type's code had been replaced under one version, so a reader's call could run | the suite |
| An exception in a pipelined request stopped an edge's loop from answering | a tester |
| The stricter rule for mapped types dropped an optional member's default without a word | two readers. The last fix has had no tester |
| A kept instance's timer ran and wrote although its turn had been rejected, or was only a read | a tester |
| A raw socket's messages applied after `closeSocket`, and its client saw state go back after an operator's restore | a tester |
| Yjs edits passed by `onClientCall`, and an update with a gap by `onEdit`. In TypeScript such an update of the room's own got 200, and was never saved | a tester |
| A late report through a gateway removed newer sockets from presence | a tester, by reading |
| A TypeScript effect that started again wrote its stream's first bytes twice | its author |
| **After one store's clock had been stepped, `restore --at` left out 3,290 acknowledged writes, and reported success** | a tester |
| An export, and the check of an archive, passed although a whole shard was missing | a tester. The fix has had no tester |
| The feed dropped the writes to a name after its erasure, skipped changes for an empty cursor file, and showed halves of values | a tester |
| A Yjs room of one's own that had been set back twice refused every edit | a tester. Only its script tests the fix |
| An erasure took the result of a later call, whose retry then got `key_expired` | a tester |
| Erased text stayed behind: in a scrub that never ended, in reasons for refusals, in results that a jurisdiction took over, and in the archive's keys of maps | a tester, and its author |
| A new object could live outside its jurisdiction, if the regions inside were down for 3 s | a test that failed once. Only a unit test guards that race |
| [A streamed body that broke off passed for whole](bugs/broken-stream-passes-for-whole.md) in Node's HTTP/2 client | a tester |

No running cluster lost an acknowledged write. These are left:

- Work that 02eea3b8 left half done pays once more after the upgrade if it passes state that has changed, or a time from an independent `@ReadOnly` call. That release paid in every attempt there, and stored nothing to match.
- Two kinds of retry from the first format [cannot be linked to their keys](../docs/guarantees.md#assumptions).
- The feed has no line for an object that is brought into a jurisdiction, so a copy outside keeps its last state.
- Text that is deleted within a Yjs document has no deadline. By reading, an old copy of a room that differs only by deletions can get in after the handshake.
- A keyed read still settles an unused name's home. A presence hook that calls independently is slow in a crowd.
- The known issues under "Crashes and security" and "Other broken promises" have been read for lost data and wrong answers, but none was worked on.
- A timer that a reader's raw message has set may write. That is documented, and not prevented.
- Scripts written for 02eea3b8 no longer set up if they start an empty node without its cluster's id, or pass `now()` to an unnamed call. Their copies in `checks/defects` were changed for that.

## The last check

[Every run of the check from outside](outside-runs.md) is recorded. **None lost a write, applied one twice or gave a wrong answer, but the limits on time are not all kept.** `--faults known` kept every promise at 3d2bbbae and at 2655b1ff. The crossed command broke the 10 s by 0.6 s on quiet cores, and had late alarms. On the last code it had a wait of 29.7 s in `shrink:304`, when the suite had already ended. Torture's storm kept its promises. The two long commands had waits of 27 s before the suite began and of 86 s beside it, with two cores a region. In two runs a node did not turn ready in time, which was not traced.

**`--seed 1` found an open bug.** A new leader counts afresh the 45 s after which a group goes on without a silent voter. Eight groups thus still had three voters when a second store came back empty, and were down for 101 s. Look there first.

Only 19 of about 700 defect scripts were run at the end, and all of those passed. [Their baseline](defect-scripts.md#a-baseline-of-02eea3b8) is two fifths done. The README works on a fresh clone, and so does the release archive outside the checkout.

## Tests that have become weaker

Many new tests were not seen to fail without their change. Second readers called these weaker than before:

- The harnesses name all their independent calls, so only `TradingStorm` and two scripts put unnamed ones under faults. The scripts in `checks/defects/rooms` reach no deadlock, and the `members` scripts pass on a refused deploy.
- `DeadLetterStorm` no longer changes the format under faults, and `MailboxTest`'s flood has no dense batches.
- Torture and the record harness accept the `missed` frame, but neither demand it nor ask for its cause.
- The schedules [excuse one more wait](bugs/schedule-demands-progress-past-a-lost-floor.md), a little more widely than the gate's rule.
- [The bound on late alarms](bugs/alarm-test-passes-by-its-seed.md) after a crash holds for the median of many seeds, in place of one seed.
- `StarvationTest` stubs its probe, `SlowLeaderTest` allows a detour of the lead, and `GatheringOutboxTest` lets a receiver that throws lose the rest of its parcel.
- `RowsTest` allows a pass of 300 ms among 50 flooded objects, where its predecessor allowed 200. That is the price of serving the oldest calls first.
- `BankStormTest`'s expected failure now searches for a seed that shows its bug.
- The load generator no longer demands an event of a timed-out write that applies after its wait for events has ended.
- Within a module, `ArchitectureTest` is looser than its old table. The poms now keep the modules apart.
- Two scripts in `checks/defects/law` skip what the manual exempts: deleted Yjs text, the reasons for refusals after a plain deletion, and hosts' logs.

The changes to `GrowthTest`, `Stories`, `YjsSocketTest` and `ReliefTest` have had no second reader. `purges.pml` was written after its code, and lacks the races that were found.

## The data path

All six steps of [the design](new-data-path.md) run, and JRaft is gone. [Where the time goes](where-the-time-goes.md) has the main job at its full size.

These are the runs of `peak` on a machine of its own. Most steps were not timed one by one there.

| | CPU for a request, µs | 02eea3b8 beside it | Warm write above the floor, p99, ms |
|---|---|---|---|
| c13adb6d: unread rows and flat commits | 147; 146; 148 | 154 to 162 | 15; 16; 16 |
| baa64acb: also the Raft core, one serving loop, flat calls and turns | 123; 112; 114 | the same | 16.5; 13.7; 13.6 |
| 8b62b3da: also the node's log, merges and fewer threads | 108; 107; 106 | the same | 17.2; 12.2; 16.2 |
| 8a64d5bc: also [shared threads](sharing-threads.md). Its first run was disturbed | 103; 88; 89 | | 44; 15.9; 15.2 |
| a9629fdd: also [the host's](waiting-for-memory.md) and [the stores'](store-costs.md) changes, and a cheaper generator | 89; 91; 85 | 162; 161; 158 | 12.3; 12.4; 12.7 |
| 3d2bbbae: also [loops in a row](loops-in-a-row.md), on a slower machine | 87; 78; 86; 83 | 170, disturbed; 182 | 14.1; 13.9; 14.6; 13.8 |
| f1a88add: the last code, with history and jurisdictions | 80; 87; 96 | 166; 158; 158 | 12.8; 14.0; 15.9 |

**The CPU and the p99 trade against each other.** Two designs were measured: loops with a thread of their own had 105 µs and a median of 4.7 ms, and shared threads have about 80 µs and 6.3 ms. The profile is flat, and two fifths of it are the kernel's.
Garbage is about 9 kB against a target of 5. With the roles apart at a sixth of the load, a request takes 0.64 of 02eea3b8's CPU against 0.5; [beats would save only 9 to 18%](beside-the-peak.md).

Atomic calls and large values are hardly faster than in 02eea3b8. 5ad0f8647 made the former a fifth faster, and is reverted, since it ran into [an open bug](bugs/call-between-busy-objects-times-out.md). A cold cluster with 3,000 writes a second last had a p99 of 5.7 to 7.9 ms, against a limit of 4.

`peak` in full was held for eight minutes, and not ten. Whether its unapplied log and its merges stay level was not recorded. There is no comparison with 817b123.

## Failover

[A failover at full size](failover-at-full-size.md) is a queue: the region's one shard, the standby hosts' loops while they recompile, and the machine are all nearly full. It reaches 41,000 takeovers a second, where 5 s need 60,000. Forbidding the compiler's bets halved its work, but cost steady CPU, and is not in.

Beside 541883de, whose region was back after 11.1, 13.3 and 8.0 s, 13c43829 took too long to measure, 9.8 and 6.6 s. Only the last pair was undisturbed. In the first run of 13c43829 the hypervisor took 23% of the cores, and 0.45% of the requests timed out.

All adaptive limits now follow [one law](one-window.md), but no reacting mechanism was deleted, and this work has added more code than it removed. [A flooded object's light clients](overload.md) are refused far more often than in older runs, and the cause is not known. [Cold hosts](cold-hosts.md) caused most of the crossed check's long waits.
No test has cut the power during one of the large log writes that bypass the system's cache.

## Sites

[Gateways](gateways.md) carry the calls and events of sites, and [the whole peak has run through 300 of them](three-hundred-sites.md) without a failure. Its waits and its frozen region miss their targets, on machines that lost 4 to 9% of their time.
That region was back after 15 to 16 s, against 11.5 s on an earlier and larger cluster. Far leaders and clients that queue for connections both play a part, and were not told apart.

One run [had a shard without a quorum for 41 s](bugs/short-pause-costs-a-whole-table.md), which is mended. [A host that is slightly too full](bugs/one-full-host-fails-its-busiest-callers.md) is only partly mended, and its script still fails. Shards are not sized by their load, and [quiet groups keep their beat](store-costs.md#quiet-groups). The machines have cost 1,084 core-hours.

## Features

Raw sockets, timers, the hook before clients' calls, SQL for query builders, Yjs rooms, streams and effects' steps are built, in Java and TypeScript. No tester tried the tldraw and Drizzle examples, and the test of tldraw in a browser is not in CI.

[History](history.md) is built: the archive, `restore --at`, the feed, export and import. The archive misses its 5% of the CPU. A restore among 4 million objects and an import on 32 cores were not measured, and an export is slow.

[Jurisdictions](jurisdictions.md) and [erasure](erasure.md) are built. Their cost at `peak` was not measured, and each erasure has every shard rewrite its table. Any node may declare or extend a jurisdiction. Neither feature was tested with partitions.

## The house

The server is [18 modules](modules.md), and the manual has a little over half of its former words. [The upgrade stops all nodes](stopping-to-upgrade.md), and CI opens [the data of all six releases](../testing/old-releases/README.md). Still to do:

- `api.spi` is still in `api`. `TurnRunner`, `CallingTurn`, `Turn` and `Socket` are not split, and splitting `store.shard` made over 500 declarations public.
- The record harness lies in `checks/outside` now, but keeps its own judge. The older code has grown, and not shrunk.
- Planted bugs are still edits of source text, and `DeployStorm` has not got its power to find `MOVE_WITHOUT_MARK` back.
- [The suite](test-suite.md#stages) has not passed three times in a row, and took 20 to 23 minutes beside other work. **Its last whole run, on 2655b1ff, failed four system tests.** Three met a real bug: a listing sent S3Proxy both a token and a start, which it refuses. The fourth was probably called by a restarted cluster whose old ports it had taken, so tests now take their ports in turn. Those classes passed afterwards, but the whole suite did not run again.
