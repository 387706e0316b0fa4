# A reader's Yjs questions ended a host, and quarantined rooms

It was found by a tester who attacked the nodes as a client.

## How it showed

A token that may only read asked 64 rooms at once whether they lack an update of 760 KB, which had 380,000 structs. The host ran out of memory within 40 s (`checks/defects/reader-fills-a-host-with-yjs-questions.js`).
With one room, or with as many JSON values, the room was quarantined "because its code would not stop", and its editor got a 500.

## Cause

To answer [that question](yjs-edit-outlives-its-rooms-deletion.md#fix), the room kept every struct, at a hundred times its encoded size, and parsed every JSON value. An edit kept any number of structs too, and `since` kept a whole state vector.
The built-in type is not woven, so a turn that ran late could not be stopped, and one such turn quarantines its object.

## Fix

`lacks` keeps nothing, parses no JSON, and ends at the first struct that is new. `since` keeps only the clocks of the clients that its page has.
An update that is to be saved may have 100,000 structs in one call, which is more than an edge puts into one. The loops that read and write structs have stop checks.

## Cost

A larger update that is sent over HTTP, or by an edge of d105f5d5, is refused. Over a socket of this version it is divided, as before. `lacks` no longer refuses an update for a flaw that lies beyond its answer.
The package `yjs` may now use `runtime`, for the stop checks.

## Edits within the limit

A writer then sent edits of 99,000 structs to 64 rooms at once, on three nodes with 1 GiB each, and other writes waited for over 10 s (`checks/defects/writer-slows-a-host-with-dense-yjs-edits.js`).
`editAll` counts each of its updates alone, so one call can even hold 380,000 (`writer-fills-a-host-round-the-limit-on-yjs-structs.js`). A lower limit, or counting across the call, would refuse honest updates.

A turn parsed such an edit into trees three times: to check it, for the outline, and to compact it. Now the check keeps nothing, and the outline keeps only clocks, in arrays (`ClockRanges`).
A merge keeps runs of structs as places in their update, and reads them again as it writes (`StructRun`). The writer encodes at once, and an array's values share their bytes.

| One turn on an empty room; least CPU of five, and what it allocated | Before | Now |
|---|---|---|
| 99,000 structs | 141 ms, 152 MiB | 32 ms, 34 MiB |
| Four updates of 95,000 | 479 ms, 584 MiB | 89 ms, 133 MiB |
| 99,000 letters that cannot be joined | 229 ms, 211 MiB | 82 ms, 72 MiB |
| 760,000 values | 84 ms, 136 MiB | 21 ms, 23 MiB |
| 190,000 deletions | 570 ms, 289 MiB | 117 ms, 75 MiB |
| 380,000 JSON values | 848 ms, 2,319 MiB | 358 ms, 818 MiB |
| 99,000 clients | 173 ms, 343 MiB | 247 ms, 186 MiB |

Only the last step was measured alone: reading the recent updates once in a compaction took the first row from 44 to 34 MiB.
The old and the new code gave the same bytes for 10,000 random merges, and the same answers to 4,000 random calls.

| The first script, three runs in turn on four cores of a busy machine | Before | Now |
|---|---|---|
| Longest honest write | 9.8, 13.9 and 9.1 s | 3.1, 9.7 and 4.3 s |
| Dense edits that were saved | 3, 3 and 2 | 860, 664 and 981 |
| Turns that were stopped | 34, 142 and 8 | none |

The machine's load average rose to about 490 in the run with 9.7 s. Before the last step, on three cores, the script gave 4.2 s. On three cores that builds were using too, it failed with both versions: 20.2 s before, and 22.3 s after.
The second script passed once with each shape. The longest honest write took 2.8 s with `batch`, 7.9 s with `deletions` and 6.8 s with `values`.

## What is open

Such a flood still takes all the CPU that it can get, and honest writes wait for seconds. On cores that other programs fill, that passes 10 s.
Slow turns run at the lowest priority, so they probably hold up the JVM's safepoints there. In the run with 4.2 s, reaching safepoints took one node 5.5 s in all, and at most 0.4 s.

With `batch` and `deletions`, the flood's own rooms are still quarantined for their garbage. Very many clients in one edit cost no less CPU than before, and each JSON value still gets a parser of its own. We did not run those two on a cluster.

## Tests

Five cases of `DenseUpdatesTest` and both of `YjsStopTest` fail without the fix. The script exits with 0, also with one room and with JSON values, and no honest write took over 1 s.
Three more cases of `DenseUpdatesTest` bound what an edit allocates, and fail with the old trees. `ClockRangesTest` compares the arrays with a set of bits.
