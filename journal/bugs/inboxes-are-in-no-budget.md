# The groups' inboxes share one budget

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading. Each replica has two inboxes, for Raft and for its machine, and each could hold 64 MiB. A store with ten groups and a stalled disk could therefore hold 1,280 MiB of messages, whatever its heap.

## Cause

The limit was for each inbox alone.

## Fix

All inboxes of a node draw on one `ByteBudget` of an eighth of the heap, and at least 64 MiB. Each keeps 256 KiB for itself, and an empty one takes any one message, so a stuck group cannot stop another. A replica that is retired gives its room back.

## Cost

A store that is behind drops messages sooner, and their senders repeat them. Messages of over 32 KiB now fill only three quarters of a limit.

## Tests

`InboxTest.manyGroupsAreFlooded_togetherTheyHoldNoMoreThanAnEighthOfTheHeap` fails without the shared budget.
An independent review read the code for room that is never given back, and found none.
