# The round that halves the cost of a request

This page says where the round stands, and what comes next. The goal is half of 02eea3b8's CPU for a request, a p99 of 12 ms above the floor, and a lost region back in 5 s. **None of those is met yet.** [The benchmarks](../BENCHMARKS.md#this-release) have the current figures.

## Wrong answers

The known ones are mended: [named calls](named-calls.md), [presence](presence-as-saved-work.md), [declared defaults](declared-defaults.md), [recorded shapes](recorded-shapes.md), [old keys](old-keys.md), [SQL's deleted rows](sweeping-sql-pages.md) and [the rest](../CHANGELOG.md).

The new data path brought bugs of its own. All of these are mended, and none was in a release.

| Bug | Found by |
|---|---|
| [A stored row could be read as empty](bugs/cold-table-shows-rows-as-empty.md). That halted a node, and by reading could have lost an object's state | a tester |
| A new name waited for good after the directory had dropped its entry | the suite |
| An activation missed that its type's code had been replaced under one version, so a reader's call could run | the suite |
| An exception in a pipelined request stopped an edge's loop from answering | a tester |
| The stricter rule for mapped types dropped an optional member's default without a word | two readers. The last fix has had no tester |

No run lost an acknowledged write. These are left:

- Work that 02eea3b8 left half done pays once more after the upgrade if it passes state that has changed, or a time from an independent `@ReadOnly` call. That release paid in every attempt there, and stored nothing to match.
- Two kinds of retry from the first format [cannot be linked to their keys](../docs/guarantees.md#assumptions).
- A keyed read still settles an unused name's home. A presence hook that calls independently is slow in a crowd.
- Nobody has gone through the known issues under "Crashes and security" and "Other broken promises".
- Scripts written for 02eea3b8 no longer set up if they start an empty node without its cluster's id, or pass `now()` to an unnamed call. Their copies in `checks/defects` were changed for that.

## Tests that have become weaker

Many new tests were not seen to fail without their change. Second readers called these weaker than before:

- The harnesses name all their independent calls, so only `TradingStorm` and two scripts put unnamed ones under faults. The scripts in `checks/defects/rooms` reach no deadlock, and the `members` scripts pass on a refused deploy.
- `DeadLetterStorm` no longer changes the format under faults, and `MailboxTest`'s flood has no dense batches.
- Torture and the record harness accept the `missed` frame, but neither demand it nor ask for its cause.
- The schedules [excuse one more wait](bugs/schedule-demands-progress-past-a-lost-floor.md), a little more widely than the gate's rule.
- [The bound on late alarms](bugs/alarm-test-passes-by-its-seed.md) after a crash holds for the median of many seeds, in place of one seed.
- `StarvationTest` stubs its probe, `SlowLeaderTest` allows a detour of the lead, and `GatheringOutboxTest` lets a receiver that throws lose the rest of its parcel.
- `BankStormTest`'s expected failure has a new seed, whose trace nobody has read.

The changes to `GrowthTest`, `Stories` and `YjsSocketTest` have had no second reader.

## The ground

[The upgrade stops all nodes](stopping-to-upgrade.md), and CI opens [the data of all six releases](../testing/old-releases/README.md). Still to do:

- `HomeAudit`, `Heirs.takeOrphans` and `BatchCheck.canBeApplied` read old data outside `legacy`.
- Planted bugs are still edits of source text, and `DeployStorm` has not got its power to find `MOVE_WITHOUT_MARK` back.
- [The baseline of the defect scripts](defect-scripts.md#a-baseline-of-02eea3b8) is only two fifths done.
- [The suite](test-suite.md#stages) passed on a fresh clone of 483021a1, with 6,892 tests. It takes about 17 minutes, and has not passed three times in a row.

## The data path

All six steps of [the design](new-data-path.md) now run, and JRaft is gone. The µs are from single profiles of `peak` at its full rate, scaled to 147 and to 107.

| Stage | 77ba910e9 | Now | Budget | Account |
|---|--:|--:|--:|---|
| Clients' `send` and `recv` | 25 | 24 | 27 | |
| Sleeping, waking and event loops | 22 | 15 | 11 | [one serving loop](one-serving-loop.md) |
| HTTP and WebSockets | 10 | 8 | 4.5 | [from socket to call](from-socket-to-call.md) |
| Routing, rooms and mailboxes | 14 | 7 | 1.5 | [flat calls](flat-calls.md) |
| The host's bookkeeping, meters and the turn | 28 | 20 | 10 | [flat turns](flat-turns.md), [unread rows](unread-rows.md) |
| Raft and links | 13 | 10 | 3.5 | [the core](raft-core.md), [its loop](replication-loop.md) |
| The log | 8 | 2.5 | 6 | [one for a node](node-log.md) |
| Commits, applying, tables and merges | 20 | 17 | 7.5 | [flat commits](flat-commits.md), [reads](reading-tables-less.md), [merges](merging-tables.md) |
| Compiler and collector | 7 | 2 | 3 | |

The second profile missed most merges, and came before the last change to waking. Garbage fell from 20 kB to 9.7, against a target of 5.

These are the runs of `peak` on a machine of its own, each part in turn. The steps were not timed one by one there.

| | CPU for a request, µs | Warm write above the floor, p99, ms | Seconds that the cores waited for the hypervisor |
|---|---|---|---|
| 02eea3b8 | 157; 155; 157 | 37; 18; 18 | 23; 2; 2 |
| c13adb6d: unread rows and flat commits | 147; 146; 148 | 15; 16; 16 | 3; 2; 6 |
| 02eea3b8 | 155; 162; 157 | 133; 40; 18 | 344; 60; 3 |
| baa64acb: also the Raft core, shared threads, flat calls and turns | 123; 112; 114 | 16.5; 13.7; 13.6 | 20; 3; 4 |
| 02eea3b8 | 154; 159; 158 | 587; 20; 112 | 383; 7; 65 |
| 8b62b3da: also the node's log, merges and fewer threads | 108; 107; 106 | 17.2; 12.2; 16.2 | 23; 2; 3 |

In the two runs of 8b62b3da with the higher p99, the generator itself was 6 ms late at p99, and in the other 1.4.

### What to try next

- **Machines' threads seem to be replaced all the time.** About 10 µs of a request is missing from the counters of threads that outlive 30 s, and the machines' threads have almost none. `LoopPool.freeBlockedLoops` is the suspect.
- **Only 6% of local calls stay on one thread,** since lanes and hosts' loops mostly land on different ones. The prototype has both on each.
- Waking a napping serving thread costs 5 µs, and takes about 3 ms off a second's p99. That is from one run.
- The profile is otherwise flat, and mostly waits for memory. A call still makes dozens of small objects, and its arguments are parsed twice.
- A verdict at logging is not built, so a leader's slow disk delays writes.
- By reading, a follower keeps its pre-votes when it follows again, so a late grant can cost an election. The early `STAND_NOW` has no model.

Not yet measured on a quiet machine: ten minutes of `peak` in full, 12 cores, roles apart, TLS and tokens, etcd, 3,000 writes a second, and 817b123. In single runs on a busy one, TypeScript and Yjs met their 1.3 times, and SQL, large values and calls between objects [did not](flat-turns.md).

## Failover

[Takeovers are paced](pacing-takeovers.md), and the mechanisms that reacted to the queue are gone. They were measured only together. The figures for a lost region are those of b66c8fa0, and for a lost host those of 483021a1. Other tenants disturbed four of the latter's six runs, and one of those ran out of time.

These are single runs at a small scale, on a busy machine.

| | Before | Now | Target |
|---|--:|--:|--:|
| [A leading store gets an eighth of a core](slow-leaders.md): the longest wait, s | over 27 | 3.6 | 5 |
| [A host does](slow-hosts.md) | 18 | 3.0 | |
| [A rolling restart](rolling-restarts.md) | 8.3 | 2.4 | 2 |
| [Three idle nodes](a-small-start.md): MiB; s to the first write | 993; 17.7 | 711; 12.8 | 0.6 of each |

Overload is not measured, the four windows are not merged, and elections are not rehearsed. `full-heir-takes-every-object`, `failover-starves-untouched-objects` and `busy-object-goes-to-a-cold-host` have not been run since declining for lag went.

**The 10 s broke in several fault runs.** Look first at [`move-from-frozen`](outside-runs.md#the-same-command-at-483021a1), where a write waited 15.8 s on quiet cores. The others had cold JVMs or crowded cores: [the check from outside](outside-runs.md#a-run-on-the-new-data-path) by up to 23 s, and torture's seed 77101 with `slow-disk,power-loss` by up to 22 s. No cause has been found, and the new threads are not ruled out.

## Sites

[A site is not a region](sites.md), and `dev`, `bench`, torture and the check from outside can have sites. 300 simulated ones make a map of 28 kB. Their tester only read the code.
Gateways are only designed. The tree of events, shards by load, `bench/fleet` and the runs on many machines are not begun, and neither are raw sockets, history and jurisdictions.
