# A stranger ended or froze a node by sending requests ahead

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

1,500 connections with no token each sent thousands of tiny requests, and read no answer. The node ran out of heap, or answered nobody.

## Cause

One read of 64 KiB holds 4,000 requests. All were decoded and kept, uncounted, or were served in one go while every other connection waited.

## Fix

Memory is bounded as for [a half-close](stranger-kills-a-node-with-a-few-connections.md). Time is shared too: a connection decodes at most 64 requests or frames in a turn, or for half a millisecond.
Those with more to decode wait in the loop's `BacklogQueue`, which serves them round robin, and polls between slices of that work. So a client with one request does not wait behind their backlogs.

At first, an upload that was shed while it waited for its turn was cut off instead of refused. `SmallHeapTest` found that, and `RequestMemoryTest` now has a case for it.

## Cost

A client that sends more than 64 requests or frames at once costs two more system calls for that read, and gets at most half of a loop that is busy with others.

## Tests

In `RequestMemoryTest`, `oneReadBringsThousandsOfRequests_theLoopTurnsToOthersBeforeItHasServedThem` fails without the fix. `checks/defects/stranger-kills-a-node-by-sending-ahead.js` passes on the fixed code.
