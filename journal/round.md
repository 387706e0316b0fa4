# The round that halves the cost of a request

This page says where the round stands, and what comes next. The goal is half of 02eea3b8's CPU for a request, a p99 of 12 ms above the floor, and a lost region back in 5 s. **None of those is met yet,** though the first two are near. [The benchmarks](../BENCHMARKS.md#this-release) have the current figures.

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

No run lost an acknowledged write. These are left:

- Work that 02eea3b8 left half done pays once more after the upgrade if it passes state that has changed, or a time from an independent `@ReadOnly` call. That release paid in every attempt there, and stored nothing to match.
- Two kinds of retry from the first format [cannot be linked to their keys](../docs/guarantees.md#assumptions).
- A keyed read still settles an unused name's home. A presence hook that calls independently is slow in a crowd.
- The known issues under "Crashes and security" and "Other broken promises" have been read for lost data and wrong answers, but none was worked on.
- A timer that a reader's raw message has set may write. That is documented, and not prevented.
- Scripts written for 02eea3b8 no longer set up if they start an empty node without its cluster's id, or pass `now()` to an unnamed call. Their copies in `checks/defects` were changed for that.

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

The changes to `GrowthTest`, `Stories` and `YjsSocketTest` have had no second reader.

## The ground

[The upgrade stops all nodes](stopping-to-upgrade.md), and CI opens [the data of all six releases](../testing/old-releases/README.md). Still to do:

- `HomeAudit`, `Heirs.takeOrphans` and `BatchCheck.canBeApplied` read old data outside `legacy`.
- Planted bugs are still edits of source text, and `DeployStorm` has not got its power to find `MOVE_WITHOUT_MARK` back.
- [The baseline of the defect scripts](defect-scripts.md#a-baseline-of-02eea3b8) is only two fifths done.
- [The suite](test-suite.md#stages) passed on a fresh clone of 69e3a705, with 7,082 tests in 15 minutes. It has not passed three times in a row: a run in the middle of this work failed seven tests and the lint.

## The data path

All six steps of [the design](new-data-path.md) run, and JRaft is gone. [Where the time goes](where-the-time-goes.md) has the main job at its full size.

These are the runs of `peak` on a machine of its own, each beside 02eea3b8, which took 154 to 162 µs. Most steps were not timed one by one there.

| | CPU for a request, µs | Warm write above the floor, p99, ms |
|---|---|---|
| c13adb6d: unread rows and flat commits | 147; 146; 148 | 15; 16; 16 |
| baa64acb: also the Raft core, one serving loop, flat calls and turns | 123; 112; 114 | 16.5; 13.7; 13.6 |
| 8b62b3da: also the node's log, merges and fewer threads | 108; 107; 106 | 17.2; 12.2; 16.2 |
| 8a64d5bc: also [shared threads](sharing-threads.md). It ran beside its parent, and its first run was disturbed | 103; 88; 89 | 44; 15.9; 15.2 |
| a9629fdd: also [the host's](waiting-for-memory.md) and [the stores'](store-costs.md) changes, the features, and a cheaper generator | 89; 91; 85 | 12.3; 12.4; 12.7 |

So only the shared threads show in the CPU. The fall of the p99 may be partly the generator's, which is now 1 ms late where it was 1.5 to 4.5. Garbage was 9.8 kB against a target of 5, and the host has saved about 0.6 since.

| Also a target | Reached | |
|---|---|---|
| Roles apart at a sixth of the load: 0.5 of 02eea3b8 | 0.64, at 19d17197 | Missed. There is no usable profile of it |
| Beside etcd: 2; 1.2; 0.9 times | 1.3 to 1.8; 1.5; 1.0 | The first is missed, after a short warm-up |
| SQL inserts: 1.3 times | 1.26, in one pair | Not shown |
| [Three idle nodes](a-small-start.md): 0.6 | 0.72, at 3b49e20f | Missed. The compilers' priority has gone back up since, so the start is probably slower again |

### What to try next

- **Fewer loops in use.** All turns together have [a fixed cost](sharing-threads.md#what-stands-in-the-way) of about 14 µs, and the target is 8 to 10 away.
- **Batches every millisecond** took 0.3 to 0.6 ms off the median for 2 to 3 µs, and may meet the p99. Dropping the floor of 48 from `CommitCadence`'s company does that at `peak`.
- Hosts and stores by themselves wake for nearly every packet. Polling them on the beat would save an estimated 18 µs at a sixth of the load, and add half a millisecond.
- HTTP/2 costs two to four times HTTP/1.1. Atomic calls and large values are hardly faster than in 02eea3b8. 5ad0f8647 made the former a fifth faster, and is reverted, since it ran into [an open bug](bugs/call-between-busy-objects-times-out.md).

Not yet measured on a quiet machine: ten minutes of `peak` in full, `peak-changing`, one hot counter, and 817b123. A cold cluster with 3,000 writes a second had a p99 of 5.7 to 7.9 ms with the first shared threads, against 5.1 before them and a limit of 4.

## Failover

[A failover at full size](failover-at-full-size.md) is now a queue for cores: its timers are within 0.3 s of their limit, and it costs 50 core-seconds where 5 s allow 28. The loss of a host has not been traced. It took 3.7 s in one undisturbed run, where 483021a1's only undisturbed run had taken 3.0.

These are single runs at a small scale, on a busy machine.

| | Before | Now | Target |
|---|--:|--:|--:|
| [A leading store gets an eighth of a core](slow-leaders.md): the longest wait, s | over 27 | 3.6 | 5 |
| [A rolling restart](rolling-restarts.md) | 8.3 | 2.05 | 2 |
| [Five times the capacity](overload.md): goodput, %; normal again after, s | | 55; 5 | 85; 3 |

The four windows are not merged, and this work has added more code than it removed.

**The check from outside keeps every promise with `--faults known`** since [late hosts serve their oldest calls first](late-hosts.md). **The crossed command [still breaks the 10 s](outside-runs.md#the-other-three-commands-at-69e3a705),** by up to 9 s. Look there first. They also broke on crowded cores: at sites that had just started, in `cold-cluster-keeps-writes-waiting`, and once in torture's seed 9102, by 2.7 s.
No test has cut the power during one of the large log writes that bypass the system's cache. A node's rehearsal failed with an `EOFException` three times in runs with faults, and nobody has looked for the cause.

## Sites

[Gateways](gateways.md) carry the calls and events of sites, and [the whole peak has run through 300 of them](three-hundred-sites.md) without a failure. Its p99 is 92 ms against 60.
After the loss of a region, [a full host failed its busiest callers](bugs/one-full-host-fails-its-busiest-callers.md). That is the worst open bug of this work. [Relief for such hosts](slow-hosts.md) came after that run, and has not been tried at that size.

Shards are not sized by their load, [quiet groups keep their beat](store-costs.md#quiet-groups), and shares still move in a level cluster. The peak through 30 edges has not run on today's code. The cluster's machines have cost 596 core-hours.

## Features

Raw sockets, timers, the hook before clients' calls, SQL for query builders, Yjs rooms, streams and effects' steps are built, in Java and TypeScript. A tester crossed them with faults and found twelve bugs, of which eleven are mended.
It did not try the tldraw and Drizzle examples, HTTP/2 or partitions. The test of tldraw in a browser passed before those fixes, and is not in CI. A raw message in TypeScript that asks for `openSockets()` [costs three times a call](raw-sockets.md), where the limit is a tenth more.

History and jurisdictions are not begun, and neither are the modules or the shorter manual.
