# The last storms before 0.3.0

No run lost a write or gave a wrong answer. All ran on six cores that several jobs shared, so the waits are not benchmarks, and the counts are small.

## Schedules and simulation

| Commit | Run | Outcome |
|---|---|---|
| 6775bf8a | `./tenure schedules --seeds 810001-810030` | 30 passed |
| 6775bf8a | `--seeds 811001-811012 --rounds transfers` | 12 passed |
| 7fa27f0c | `--seeds 812001-812100`, stopped early | 8 passed |
| 7fa27f0c | `--seeds 813001-813003 --rounds transfers` | 3 passed |
| 6775bf8a | the storms, from 7,200,000 above each kind's first seed | 2,561 passed |
| ca4372be | the same, from 7,300,000 | 948 passed |
| 7fa27f0c | the same, from 7,400,000 | 335 passed |

None failed. Those that were still running when we stopped a batch are not counted. A throwaway driver took turns among every kind of `Simulation`,
and the storms of transfers, banks, trading, dead letters, deploys, alarms, life cycles, presence, tallies and SQL, with and without moving shares.

## Torture

Each is `./tenure torture --layout combined`, with these options. The load includes SQL and atomic calls.

| Commit | Options | Outcome |
|---|---|---|
| 6775bf8a | `--seed 41 --faults power-loss,kill,full-disk,restart-all,failing-disk,corrupt-disk,power-loss,empty-disk,move-shares` | passed; longest wait 5.8 s |
| 6775bf8a | `--seed 8301 --typescript --objects 2 --faults deploy,isolate-region,freeze-near-lease,power-loss,deploy,rollback,rolling-restart,move-shares` | passed; 9.97 s |
| 6775bf8a | `--seed 8302 --typescript --objects 2 --faults deploy,partial,clock-jump,drain,crash-loop,two-at-once,stalled-disk,deploy,torn-tail,move-and-forget,move-shares` | passed; 5.4 s |
| 7fa27f0c | `--seed 8304 --typescript --objects 1 --faults silent-kill,deploy,freeze,one-way,restart-all,move-shares` | **P5 broken** in 14 of 210 checks; 15.5 s |
| 7fa27f0c | the same, beside one other job and not four | passed; 5.7 s |

Seed 8304 was late only after `restart-all`. The hosts logged "Running deployment" 8 to 10 s after the shards were let in. So loading deployed code uses up part of the 10 s
after a whole restart, and most of them if cores are scarce. That is not fixed. Seed 41 had broken P5 with 13 s on an earlier commit. It drew other victims this time, so its pass does not show why.

## Upgrades

Each is `node checks/upgrade.js OLD_TREE WAY`.

| From | Way | To | Outcome |
|---|---|---|---|
| 0476bc1, d105f5d5 | `stop` | 6775bf8a, 7fa27f0c | all four passed |
| 0af4bc01 | `stop` | 6775bf8a | passed |
| d105f5d5, 0af4bc01 | `restore` | 6775bf8a | both passed |
| 0af4bc01 | `rolling` | 6775bf8a | two ran out of the script's 270 s. One with that limit raised passed in 173 s |
| 0af4bc01 | `rolling` | 2df4bbc1 | passed as it is, in about 170 s, on six cores of a lightly loaded machine |
| 0af4bc01 | `rolling` | 7fa27f0c | two ran out of time. The upgrade had passed its checks, and the closing restore had not been judged in full |
| 0af4bc01 | `refill --tls` | 6775bf8a | one ran out of time. One with that limit raised **reported an alarm that had not rung within 100 s** |
| 0af4bc01 | `refill --tls`, with longer waits and the alarms' times printed | ca4372be | passed |

The script assumes that a failing turn is tried once a minute, but an alarm's pauses double up to ten minutes. In the last run we kept the gate shut about as long as in the one that failed.
The alarms were then due 83 to 106 s after it opened, and each rang within a second of its time. The script's limits are unchanged, so it needs a quiet machine.

Two more rolling upgrades from 0af4bc01 ran under that release's `torture record`, and 16 writers that checked each answer. Every check held.
One went to 6775bf8a by SIGTERM (seed 8401; 92,991 and 36,923 calls), and one to 7fa27f0c by SIGKILL (seed 8403; 80,671 and 18,796 calls).
Seed 8402 has no verdict: its recorder ended after 6 s, probably because we killed a node while it was setting up.

## The last fixes, on real processes

These were throwaway scripts. The last two ran on ca4372be, and the others on 6775bf8a.

| What | Outcome |
|---|---|
| TypeScript counters with hidden caches, deletion, rejections, calls and arrays with holes, through a kill and `restore --object` under load | all 55,066 answers fit |
| Chosen and generated names, first used before, while and after two shards retired, and after a restore | all 320 were served |
| `checks/full-disks/run.js`, which is in the repository | none of 2,222 writes was lost |
| 20 turns that write, and then recurse, loop or sleep for good | none succeeded. Two were abandoned on starved cores; one of those was still quarantined when its run ended, and the other 19 had left no write |
| Twelve real Yjs editors, with offline edits, deletions and two kills | 23,170 edits matched an oracle, also for new readers |
| BEGIN, COMMIT and SAVEPOINT among writes and `rtreecheck()` | all 1,121 were refused |

## Second readings of changed tests

| Test | Verdict |
|---|---|
| `ModelShards` | Looser: it trusted the planner's own flag to tell which retired shards must be empty. It now remembers that itself. Its budget of transfers rose with the product's |
| `transfer.pml` | Looser: it had lost the promise that a backup has every earlier write. `snapshots.pml` now has it, as `RECENT` |
| `LoneHost`, `StubbedHost`, and the store's tests since 18c4f418 | As strict. No earlier test of Raft had changed by 6775bf8a |
| `BackupTest` (9810126f), `SlicedScanTest` (e44c14f1) | As strict |
| `StabilityCheck` (60c102de) | It excuses only a group that has not settled and has no open quorum, which is right |
