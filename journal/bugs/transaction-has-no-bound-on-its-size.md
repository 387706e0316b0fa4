# A transaction had no bound on its size

The tester of calls found it on real processes, at ac941e04.

## How it showed

One turn had 14 callees write 15 MB each, on heaps of 1 GiB. It got no answer in 30 s, made a host reload its code, and ended two tenancies. Other writes waited for 7 s.

## Cause

Each callee could write 16 MiB, and there could be 100. All hold their changes in memory, and save them at the same moment, twice.

## Fix

Each listed step carries its size. A turn fails once its callees have written more than 32 MiB together, at its next call or at its end. As with too many calls, its code cannot catch that, and nothing is saved.

Preparing the callees a few at a time would have needed no limit, but their unprepared changes would still fill the heap.

## Cost

A program whose turn writes more than that through calls must now send messages, or call independently. During an upgrade, callees on older hosts count as empty.

## Test

`TransactionsTest.calleesTogetherWriteTooMuch…`.
