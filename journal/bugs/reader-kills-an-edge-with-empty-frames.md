# A reader ended an edge with empty frames

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

500 sockets of a read-only token sent empty binary frames. The edge ran out of heap.

## Cause

Each frame of 6 bytes earned an error of 190. `SocketWriter` gathered those until the end of the pass, and counted them only then.

## Fix

A socket's own frames are passed on, and so counted, once they add up to 4 KiB. That includes pongs. Its input is decoded [in turns](stranger-kills-a-node-by-sending-ahead.md), and not at all while it has 1,024 calls unanswered. Frames that came before the client closed its side are still served.

## Cost

A burst of answers to one socket takes a write for each 4 KiB, where it took one for the pass.

## Tests

In `SocketMemoryTest`, `oneReadBringsThousandsOfEmptyFrames_fewErrorsAreMadeAtOnceAndThoseAreCounted` fails without the fix. `checks/defects/reader-kills-an-edge-with-empty-frames.js` passes on the fixed code.

An independent review used a read-only token for large frames, unread large results, and sockets that call and hang up. The node kept serving.
