# Large turns ended a small node

The list of known issues admitted it, and the tester of the storage fixes saw the quarantines too.

## How it showed

Three nodes had every role and heaps of 256 MiB. Twelve objects took turns of 15 MB, and one node was paused for 15 s. One turn was saved, and all twelve objects were quarantined for using too much memory.
Once that was mended, nodes ran out of memory and halted.

## Cause

- To write 15 MB, a turn allocates several times as much. The watchdog took that garbage for hoarding.
- Every buffer must take one item of any size, and nothing bounded their sum, or counted what running turns had written.
- An object with waiting calls was never evicted, so each that waited kept the state of its last turn.
- A thread remembered its last turn, and with it all that the turn had read and written.
- An entry was copied twice to be proposed, twice for each peer, and three times to be read from the log.

## Fix

- `NodeBudget` counts the buffers of all roles. A turn that writes over 1 MiB takes room there, and otherwise waits. [docs/flow.md](../../docs/flow.md) has the rules.
- Idle objects, and those that are about to take a large turn, give up their state while room is scarce.
- The watchdog excuses six times a turn's output, for up to 16 MiB of it.
- Links and mailboxes each have a quarter of the heap, with no floor. Links can always hold three of their largest frames.
- A finished turn is forgotten, and each of those steps copies an entry once.

We did not make the buffers refuse by the sum. A commit that waits for the log would then keep out the log's own entries.

| Runs of 50 s on three shared cores | Result |
|---|---|
| Before | 0 or 1 turns saved, and the objects quarantined |
| With the budget and the watchdog's change | about 20 saved, and then a node halted, in both runs |
| With all of it | about 85 saved, and none failed |

## Cost

With 256 MiB, a host runs one turn of that size at a time, and its object loads its state again. With twelve such writers some calls waited for over 20 s. A turn that outgrows its room runs twice.
A turn that writes 16 MiB may hoard 96 MiB more before it is stopped. With a heap of under 512 MiB, a stalled link is reset sooner.

## Values of just over 1 MiB

With 256 MiB, ZGC gives every array of over 1 MiB a multiple of 2 MiB. Turns of 15 values of 1.1 MB still ran a node out of memory in eight runs of eight.
A heap dump had 75 such arrays: 42 in objects' caches, 15 in a commit, and 15 in a table's sealed buffer. Changes to the store alone had not helped.

- A cache now shares a value of over 256 KiB with the commit or page that brought it, and counts what it really takes (`HeapSizes`).
- If one entry fills a table's buffer beyond its whole share, and beyond 8 MiB, it is written before the next large entry is applied.

Three runs of three then saved 53 to 58 turns, and no node ran out of memory. Each cached range takes 8 bytes more, and on a small heap such an entry waits for the disk.

## What is open

Only caches count ZGC's rounding. Commits, messages and the store's buffers still count plain bytes, so the margin at 256 MiB is thin.

A result is counted only from the second turn of its method on, since nothing knows its size before. Until then only `SideLimits` bounds those that are made at once.

## Tests

`LargeTurnsTest`, `AllocationMonitorTest`, `TurnExecutionTest`, `LargeMessagesTest` and `LogRecordsTest`. `checks/defects/storage/large-turns-end-a-small-node.js` has the whole case, also with `--odd-values`. `StateCacheTest`, `HeapSizesTest` and `WriteBehindTest` cover the large values.
