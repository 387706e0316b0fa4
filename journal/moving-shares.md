# Moving shares between shards

## The problem

A cluster that grew kept all its old objects in its first shards, and single moves manage about 600 objects a second. [The models](shares-as-the-unit.md) gave the rules for moving a share.
This entry is about the shards' side. [Routing by share](routing-by-share.md) has the map and the planner, and `TransferRules` describes the protocol.

## Decisions

Only the chosen option of each was built. The others were rejected on paper.

**Every transfer is a merge.** The models had two protocols, one for a share and one for the old names in it. If each shard simply begins with its own part of every share, then growing, gathering old names and emptying a shard are one operation,
and neither a new cluster nor an upgraded one needs a first grant. The price is that the target may be serving other names of the share, and may have a lease of its own for an arriving name. `ArrivingRows` settles those.

**Rows stay where they are.** Sorting them by share would rewrite every table. Instead `ShareScan` passes over the other shares' rows in bounded slices, so each transfer reads the source's table once, and its sweep reads it again.

**Changes travel as rows, and not as commits.** A single move replays commits. A transfer would also have to replay claims, releases and the verdicts of moves. `TappedTable` reports whatever any rule writes, and costs a plain write one test for null.

**The commit and the verdict touch no row.** An arriving lease carries its transfer's id, and is hidden while the target's record names that id. Its rows in the indexes of alarms and names are written as it arrives, and searches pass over them.
Writing those at the verdict would have stopped the shard for a time that grows with the number of objects.

**Leftovers are deleted row by row, through the log.** A range deletion for each object would be less to log, but a million of those slow every read. The results of keys are left to expire.

**A move and a transfer never cross.** No move begins in a share that is leaving, and the copy waits for those that have begun. A late verdict of a move follows the share. Of two forwarding records, the one from the later *committed* move wins,
so a lease now notes that number. `crossing.pml` breaks without any of these rules.

**In a backup, the source's snapshot decides.** The model let the highest complete copy count if no snapshot owned the share, which a restore would have had to work out. Instead the command tells each replica which transfers the sources' snapshots
show as committed, and the replica leaves out what does not count. The files keep their format, and a source may commit while a backup holds it, since it sends no verdict meanwhile. `snapshots.pml` checks this rule with three shards.
It also shows why a held target must not confirm a verdict: the source would go on to commit a transfer to a third shard, and its snapshot would no longer name the first.

## What failed

- **A transfer could commit while a host still ran an object.** The source learns which leases are held from the rows that it sends. A slice of the snapshot could be read after a newer claim had been noted, and its free lease then undid that note.
  The simulation found this as a breach of P0, and a run of real processes found it as a fenced commit.
- `crossing.pml` found a case that we had thought negligible. If the target had the copy of one aborted move, the merge dropped the source's note of a later one, and a late piece of that could then leave a copy waiting for ever.
- The first sweep of an aborted arrival left forwarding records in shares that the shard had given away.

## Measured

Three nodes and the client shared four cores of a busy machine, with 30 ms to the nearest region. One shard had 203,000 small objects, each with the result of a key, and 95 MiB of rows. It took 1,000 writes a second, with a p99 of 65 ms at rest.
Each figure is from one run, and the later times include waiting for the sweep of the transfer before.

| Shares | Time | p99 | Longest wait |
|---|--:|--:|--:|
| 128 | 2.6 s | 169 ms | 255 ms |
| the other 896 | 16.7 s | 171 ms | 263 ms |
| all 1,024 back | 26.8 s | 211 ms | 375 ms |
| 64, five times during a backup | 2.7 to 5 s | up to 375 ms | 643 ms |

That backup had exactly as many objects as the cluster. After a restore, a tenth of the small objects and all of the rows were read back. In another run, a replica that had given everything away shrank from 464 MiB to 1 MiB within 200 s.

## Limits

- The target takes the higher of the two key horizons. If its key clock lags the source's, as after the cluster was stopped for a long time, its own results expire early by that lag. A repeat is then refused with `key_expired`, and never applied twice.
- Forwarding records from before format 3 do not say which move made them. If an object left two shards of one region, and a move back to the first was aborted, their merge may keep the older record, and forwards then lead in a circle.
- A freeze is given up after 1.5 s and a few round trips, so a turn that runs for longer aborts the transfer.
- The counts of dead letters included both copies from a transfer's start until its sweep had ended. That has [been fixed](bugs/dead-letters-are-counted-twice-in-a-transfer.md).
