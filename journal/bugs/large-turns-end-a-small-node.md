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

## What is open

With 256 MiB, ZGC gives every array of over 1 MiB a multiple of 2 MiB. Turns of 15 values of 1.1 MB still ran a node out of memory in all six runs that we made along the way, with only 120 to 160 MiB alive.
It did not help to drop each staged row as the table copied it, and to wait for an oversized write buffer. Keeping values in pieces of under 1 MiB is untried.

A result is counted only from the second turn of its method on, since nothing knows its size before. Until then only `SideLimits` bounds those that are made at once.

## Tests

`LargeTurnsTest`, `AllocationMonitorTest`, `TurnExecutionTest`, `LargeMessagesTest` and `LogRecordsTest`. `checks/defects/storage/large-turns-end-a-small-node.js` has the whole case, and with `--odd-values` it is expected to fail.
