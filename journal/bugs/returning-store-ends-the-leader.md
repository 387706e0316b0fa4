# A returning store ended its leader

The tester of storage found it on real processes, at ac941e04.

## How it showed

A store was away while a shard took a dozen turns of 15 MB. When it came back, the leader, with a heap of 512 MiB, halted with `OutOfMemoryError`.

## Cause

The window of outstanding appends counted them, whatever their size. JRaft also read a whole entry just to learn its term.

## Fix

All of a node's replicators take room from one `SendBudget`, of a sixteenth of the heap, before they read an entry (`RationedLog`). A little is always free for each group, so that small commits do not wait behind a catch-up.
The log knows the term and the size of a large entry without reading it (`UnreadEntry`).

## Cost

One peer has at most a thirty-second of the heap on its way, or one entry if that is larger. On a small heap and a long link, that slows a catch-up.

## Tests

`SendBudgetTest` has the rules. `LogMemoryTest.followerReturnsAfterLargeEntries…` counts what a real leader has read for its peer. A first version counted what was on the wire, and passed without the fix: the copies waited in the leader.
