# Keeping many pages on their way

## The problem

A move, a backup and a restore each had one page of 512 KiB on its way. A page of a move takes two round trips, one to the target and one through its log, so over 80 ms a move could not pass 3 MiB/s.
A backup also compressed on the thread that read.

## What was built

- **Between shards,** `PieceStream` carries both single moves and [transfers of shares](moving-shares.md). The target already took pieces only in order, so it needed no change, and an older release can be the target.
  A lost piece makes the stream go back to it. The window follows the delay, because pieces share the target's log with ordinary commits. All of a shard's streams together have at most 16 MiB unconfirmed, which is half of what a log
  takes before it refuses. That caps a move at 100 MiB/s if both round trips take 80 ms. Pieces use the connection for checkpoints, so that calls do not wait behind them.
- **A backup** cannot ask for a page until it knows where the last one ended. It now asks a replica where the next 32 pages begin, and then for all of them. That reads the table twice, and leaves the replica with no state, so any replica can still take over.
  Files are compressed four at a time, at gzip's fastest level.
- **A restore** sends four batches of each of its eight files at once.

The commands speak HTTP from a process of their own, so they do not use `PieceStream`.

## Measured

Three nodes with all roles, the client and the command shared four cores of a busy machine, with 80 ms between all regions. One object had rows of 1,000 bytes, and took 100 writes a second while it moved. Other objects took 200 a second.
Times include the command's start, and a restore's check of the whole backup. Every row was read back. Each figure is from one run.

| MiB/s | Backup | Move | Restore |
|---|--:|--:|--:|
| 0af4bc01, 95 MiB of random text | 4.2 | 2.4 | 7.2 |
| With the windows, 286 MiB of random text | 12.8 | 28 | 17 |
| And the optimizing compiler in the commands, 572 MiB of random text | 27 | 41 | 27 |
| The same, 954 MiB of repetitive text, beside an idle cluster | 46 | 33 | 25 |

**That misses the target of 50 MiB/s.** All four cores were busy during the backups and the moves. A move costs about 0.11 s of processor time for each MiB over the three nodes, so by that figure 50 MiB/s needs two cores in each. We did not try more cores.
In the last two runs the moving object's longest wait was 211 and 261 ms. The others' p99 rose from about 100 ms to 204 and 240 ms, and in one early run to 1.5 s.

## Writes that come during the copy

At first an object's commits waited in memory until all its rows were across, up to 32 MiB. For 10 GB at 40 MiB/s, that allowed 100 writes a second of only 1.3 kB each. Transfers had the same limit at 64 MiB.

Keeping the writes on disk, or reading them back from the log, would lift the limit but leave a long catch-up. Instead the copy takes a new snapshot whenever a page of writes has gathered, sends those, and reads on from where it was (`Backlog`, `copying.pml`).
The target needed no change. Rows that are written ahead of the reader travel twice.

`./tenure bench large-move` moved an object of random bytes there and back while it took 100 writes of 10 kB a second. Three nodes and the client shared four cores of a busy machine, with 80 ms between all regions.

| Size | MiB/s | Longest wait of a write |
|---|--:|--:|
| 763 MiB | 30 and 37 | 0.9 s |
| 572 MiB, partly under a profiler | 21 and 24 | 0.8 s |

That still misses 50 MiB/s. In the target's leader the compiler had 25% of the samples, RocksDB's flushes 14%, and nothing else over 6%. An object of 10 GB was not tried, for want of disk.
Those runs wrote under 32 MiB each, so only `HardMovesTest` shows the limit gone: it fails without the new snapshots.

## Backups of data that does not repeat

A backup now leaves out gzip's search for repeats in a file whose samples gain under a tenth by it. The files are still gzip. The smaller object above was backed up in 11.9 and 11.8 s instead of 16.1 s, the command's start included.
That is 48 MiB/s of its values instead of 36. The command used 24 s of CPU instead of 38, and the files were 2.7% larger. Restores were not measured again.

## What limits the rate

We measured again at 0.3.0, with no change to the transfer. Three nodes, the client and the command shared five cores of a busy machine, with 80 ms between all regions. Each row is one run of `bench large-move`, there and back.
None had an election or a wrong answer.

| The object | MiB/s | Longest wait of a write | Most disk, on three nodes together |
|---|--:|--:|--:|
| 1 GB of random bytes | 52 and 69 | 0.7 s | 8.7 GiB |
| 4 GB of random bytes | 65 and 61 | 0.9 s | 31.6 GiB |
| 10 GB, with three quarters of each row set to zero | 71 and 69 | 0.7 s | 21.5 GiB |

Ten GB of random bytes would take about 80 GiB, which we did not have. For the last row we changed `Archive.rowOf`, so that the tables could compress the rows. The object took 134 MB of writes during the first of those moves, four times the former limit.

**The cores were the limit, and the window is the next.** During the first move of 1 GB the five cores were over 95% busy. A fifth of the two leaders' samples were the kernel clearing new pages for table files, an eighth the compiler, and under 2% syncs.
When the same object moved again with no writes and on compiled code, one or two cores stayed idle, and the source sent 70 to 98 MiB in each second. The window allows 100. We left it as it is, since the other half of what the target's log takes is kept for calls.
So a move of rows of 2,000 bytes meets the target of 50 MiB/s, and cannot reach the aim of 200 over this distance.

| With `--rate 1000`, the command's start included | Time, s | MiB/s |
|---|--:|--:|
| A backup of the 1 GB, three runs | 12.1, 12.1, 13.2 | 79, 79, 72 |
| A backup of the 4 GB, through a proxy that adds 80 ms | 43.0 | 89 |
| A restore of the 1 GB, through a node 80 ms from the shard's leader | 30.7 | **31** |

A backup reads the replica nearest to the node that it asks, so the first row crosses no distance, and neither did our earlier backups. Only the proxy shows that the window works. The command used over two cores.

**The restore misses the target.** Checking the backup took 5 s, and sending it 23.5 s, which is 41 MiB/s. Its nodes had only just started. We did not profile it.

**Small rows miss it too.** Ten million rows of 100 bytes, or 1,177 MiB of tables, moved over 30 ms in 50.7 s and were backed up in 73.6 s. That is 23 and 16 MiB/s, in one run on four cores, with the backup's default limit of 32. With 0af4bc01 on five cores they took 205 and 153 s.

## Wrong guesses

- We took the backup to be limited by round trips. With the window it ran at only 13 MiB/s, and over half of its samples in Java were in SHA-256: the script ran every command but `node` without the optimizing compiler.
  What remains is gzip. A faster codec would change the format of the files, and was not tried.
- The window was measured against the quickest answer ever. Once small pieces of commits were mixed with full pages, every page looked late on a link of 10 MB/s, and the window closed for good. A transfer's first piece is always tiny, so transfers had this fault before.
  Now only pieces of a like size count, and one that was sent alone sets the standard afresh.
- A move never repeated a read that its table had dropped, and began again from the start. Only a move of many pages showed that.
- At first the window opened after any answer that was as quick as the quickest. On a link that needs ten seconds for a piece, the object was then frozen with a piece still crossing, and the move was aborted each time. No window opens now if answers take over 0.75 s.
