# A cold turn waits for its loads

## The problem

A turn that lacked some state was cut short, and ran again once that was loaded. So a method that read 1,000 scattered keys ran a thousand times: it took 12 ms warm and 15 s cold.
All that a turn read also had to be in memory at once, so the first `size()` of a map with three million rows always failed.

## The design

| Change | Why |
|---|---|
| The first three misses still end the run | It holds no thread, and most cold turns need one or two loads. A failover of many objects would otherwise need a thread for each |
| The next run is on a side thread, and waits (`WaitingRun`) | The work is then linear. The side lanes already bound those threads. The loop changes the cache only while the turn waits, so the cache needs no lock |
| A wait does not count towards the turn's 5 s | Otherwise a slow store would earn objects strikes. The waits have a limit of their own, 60 s |
| A waiting turn's entries may leave the cache | So it can read more than fits into memory. The host's own rows stay, since it reads them when the turn ends |
| Reading ahead doubles while it is of use, and halves while it is not | 20,000 keys in order take under 40 loads in the simulation, where 32 at a time would take 625 |
| `getAll` sends up to 1,024 keys in one load | One round trip instead of a thousand |
| Storage counts for `size()`, 100,000 rows at a time | Loading ten million rows to count them would move a gigabyte. The count so far stays with the cache, so a read that is retried goes on from there |

A store of an earlier release ignores both new fields of a load. Its ordinary page is still true, and the host asks again, so neither waits for a format.

## Figures

Three nodes with all roles and the client shared three cores of a busy machine. Rows had 100 bytes, each call read other random keys, and every value was checked. Each range is of eight calls in a row, the first of them on cold code.

| | A million rows, 15 s after they were written | Ten million, 8 s after |
|---|---|---|
| 1,000 `get`s | 363 to 681 ms | 550 to 1,540 ms |
| One `getAll` of 1,000 | 42 to 61 ms | 74 to 107 ms |
| The first `size()` | 0.6 s | 6.9 s |

In the second column the stores were probably still merging their tables on the same cores, and only the last call of `get`s took under a second.

## What failed

The first `size()` asked storage to count each gap between the cached stretches. Eighty scattered writes made eighty round trips, and the call missed its deadline in the simulation.
Only a stretch with a write that storage may lack has to end a count, and now only those do.
