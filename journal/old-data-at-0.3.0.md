# Large and old data, measured again at 0.3.0

We repeated the trials that had broken 0af4bc01. Three nodes with all roles shared their cores with the client, on a busy machine. Each row is one run, and none had a wrong answer. Memory is the most that one node had resident, with a heap of 2 or 3 GiB.

| Trial | Size | Cores | Result | Memory, MiB |
|---|---|--:|---|--:|
| [`first(1)` behind removed rows](bounded-scans.md) | 20 and 30 million of 60 | 5 | 0.4 and 0.1 s, with no election | 2,924 |
| A leader's restart after alarms were put off | 4.6 million times, a tenth of the earlier trial | 4 | The next alarm was 81 ms late, and no leader was stuck | 2,826 |
| [Deleting an object](freeing-the-disk.md) | 1,145 MiB | 4 | Two stores had freed it after 30 s. The third, which had been refilled, still had 1,143 MiB, and we did not look again | 2,949 |
| [The mark of a UUIDv4](key-marks.md) | 30,000 writes | 5 | 12 bytes each | 1,437 |
| | 90,000 | 3 | 12 bytes each | 1,818 |
| [Alarms due at once](alarms.md) | 150,000 | 5 | 3,564 to 3,997 a second in each of three shards. A later alarm was 0.4 s late, and other writes had a p99 of 1.5 s | 1,920 |
| | 450,000 | 5 | 7,997 to 10,383 a second, 0.2 s late, and a p99 of 0.5 s | 2,712 |
| [Messages from one object](alarms.md#loads-set-the-pace-of-a-fan-out) | 100,000 | 5 | **12.2 s, which misses 10** | 2,797 |
| [The first `size()`](cold-turns.md) | 3 million rows | 5 | 3.0 s | 2,050 |
| | 10 million | 3 | 7.7 s | 2,273 |

Where we tried two sizes, neither time nor memory grew faster than the data. None of these ran at ten times its size. [A move](pipelined-transfer.md#what-limits-the-rate) did, and kept its rate. [The soak](resident-memory.md#the-full-soak) has its own entry.
