# The round that halves the cost of a request

This page says where the round stands, and what comes next. The goal is half of 02eea3b8's CPU for a request, a p99 of 12 ms above the floor, and a lost region back in 5 s. **None of those is met yet.**

## Wrong answers

The known ones are mended: [named calls](named-calls.md), [presence](presence-as-saved-work.md), [declared defaults](declared-defaults.md), [recorded shapes](recorded-shapes.md), [old keys](old-keys.md), [SQL's deleted rows](sweeping-sql-pages.md) and [the rest](../CHANGELOG.md).
Testers who had written none of it then found three double payments and four misread values in those fixes, all since mended. The last of those mendings had no further tester. Nobody found a lost write.

These are left:

- A deploy misses [three rare changes of TypeScript types](../docs/known-issues.md#lost-data-and-wrong-answers).
- Work that 02eea3b8 left half done pays once more after the upgrade if it passes state that has changed, or a time from an independent `@ReadOnly` call. That release paid in every attempt there, and stored nothing to match.
- Two kinds of retry from the first format [cannot be linked to their keys](../docs/guarantees.md#assumptions).
- A keyed read still settles an unused name's home. A presence hook that calls independently has become slow in a crowd.
- Nobody has gone through the known issues under "Crashes and security" and "Other broken promises".
- Scripts written for 02eea3b8 no longer set up if they start an empty node without its cluster's id, or pass `now()` to an unnamed call. Their copies in `checks/defects` were changed for that.

Many of the new tests were not seen to fail without their change. Second readers called these weaker than before:

- The harnesses now name all their independent calls, so only `TradingStorm` and two scripts put unnamed ones under faults.
- The scripts in `checks/defects/rooms` no longer reach a deadlock, since a first change may not call.
- The `members` scripts pass on a refused deploy, and so no longer try the reader.
- `DeadLetterStorm` no longer changes the format under faults, and `MailboxTest`'s flood uses the old form of a batch.
- Torture accepts the `missed` frame, but does not demand it.

The changes to `GrowthTest`, `Stories` and `YjsSocketTest` that came last have had no second reader.

## The ground

[The upgrade stops all nodes](stopping-to-upgrade.md), the code for older peers is gone, and CI opens [the data of all six releases](../testing/old-releases/README.md). Some readers of old data are still outside `legacy`: `HomeAudit`, `Heirs.takeOrphans` and `BatchCheck.canBeApplied`.

Still to do:

- Planted bugs are still edits of source text, and `DeployStorm` has not got its power to find `MOVE_WITHOUT_MARK` back.
- [The baseline of the defect scripts](defect-scripts.md#a-baseline-of-02eea3b8) is only two fifths done.
- [The suite](test-suite.md#stages) has passed once, and not yet three times in a row.

## The data path

[The layouts](new-data-path.md) are fixed.

| Step | State | Its stage, in µs a request |
|---|---|---|
| 1. [Rows returned unread](unread-rows.md) | built | 10.6 to 8.2, against a budget of 5 |
| 2. An overwritten log | written, and not in the tree | |
| 3. [Flat commits, applied in place](flat-commits.md) | built | 11.4 to an estimated 8, against 5 |
| 4. [Flat calls in staged passes](a-calls-way.md) | accounted for and planned; a few µs are removed | |
| 5. Raft without threads | `raft.core` is in the tree, and nothing runs on it. Its driver is not in the tree | |
| 6. Loops that follow the load | not begun | |

These are runs of `peak` for 40 s after 20, with 500,000 objects and none dormant, and the servers on 24 cores of a machine of their own. The two commits of each part took turns. Every answer was right.

| | CPU for a request, µs | Warm write above the floor, p99, ms | First write, the same | Seconds that the cores waited for the hypervisor |
|---|---|---|---|---|
| 02eea3b8 | 158; 162; 154 | 4.7% failed; 61; 19 | failed; 334; 279 | 933; 53; 1 |
| ec460f34, with the fixes alone | 154; 163; 161 | 282; 23; 27 | 557; 283; 283 | 482; 5; 2 |
| 02eea3b8 | 157; 155; 157 | 37; 18; 18 | 292; 279; 277 | 23; 2; 2 |
| c13adb6d, with steps 1 and 3 | 147; 146; 148 | 15; 16; 16 | 272; 272; 273 | 3; 2; 6 |

So a request costs 0.94 of what it did. The first three runs lost over 1% of their time, and say nothing of waits. The steps were not timed one by one on that machine.

**Each step so far has missed its budget, because each kept the layers around it.** No mechanism between the socket and the turn is large. The next gains have to come from one serving loop and from Raft on the links' thread, which remove wake-ups, and not from further trimming.

## What is kept in history

Two steps are commits in main's history, and not in its tree, because neither has had the whole suite. A plain merge brings nothing, so apply the difference.

| Step | Take it up with | State |
|---|---|---|
| All groups on `raft.core` | `git diff --binary 8d8e7195 8b48a3c4 \| git apply -3` | It passed the group tests, the schedules, most of torture and 520 storms of the simulation. An entry costs 438 µs instead of 502, and 0.4 ms more. Its `journal/raft-core.md` has the rest |
| The same, with the overwritten log and without JRaft's jar | `git diff --binary 8d8e7195 597cb5e6 \| git apply -3` | Old releases' data has not been shown to open. It keeps a log for each replica, but one for a node took a third to a half of the CPU, so reopen that choice. Its `journal/overwritten-log.md` has the rest |

The log has had no tester or second reader. The driver's tester found no lost write, and 29 of 30 new schedules passed, but the verdict was **not yet sound to land:**

- `./tenure schedules --seeds 910010` fails with `no-progress`. Nobody knows whether JRaft does too.
- `checks/upgrade.js` with `habit` failed once on an overloaded machine, so going back before the commit point is not shown.
- By reading: a leader's syncs overlap and each resets `GroupCommit.begunNanos`, so a hung disk is noticed late, and now stops its writes. `isFloorSynced` is always true where it matters.
- `LogMemoryTest` and `VoteFileTest` became weaker, and the deleted tests of `SendWindow`, `Slack` and `LogMatching` have no direct successors.

## Failover

Nothing has changed, and there is no figure at peak. One attempt at `peak-region-loss` ended in its first run, in which 02eea3b8 was already far behind its load and the machine then failed.
At 1,200 requests a second, [the check from outside](outside-runs.md#runs-after-the-fixes-to-wrong-answers) kept every promise on quiet cores, with waits of at most 5.3 s. On shared cores it broke the 10 s.
