# A stranger ended a node over HTTP/2

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Each of 3,000 connections with no token allowed no room for answers, and opened 256 streams with 4 KB. The node ran out of heap.

## Cause

A stream has a channel and handlers of about 3 KB, and only its unsent answer was counted. The connection itself was not counted at all: not its replies to pings, nor a block of headers that never ends.

## Fix

Each stream is charged 6 KiB. With no room, further streams get `REFUSED_STREAM`, but a connection may always have one. A stream that only waits for the node's answer is not shed.
The connection keeps its own `Holding`, for its decoder's buffer, unfinished headers, writes that wait, and streams whose reset cannot leave. Responses use no table of compressed headers, since the client chooses that table's size.

Counting was not enough: the node lived, but was too busy refusing 768,000 streams to answer anybody. So `Http2FrameSplitter` gives Netty one frame at a time, under the [same throttle](stranger-kills-a-node-by-sending-ahead.md) as HTTP/1.1.
Netty's log of HTTP/2 is turned down, since it wrote a line for each refused stream.

An attack over HTTPS then still held over 700 MB. Netty does not reset a stream that is closed after its whole response was written, though that still waits for a window. So shed streams stayed, uncounted. They are now reset. A closed stream also stays counted until the loop has taken it apart, a refusal ends the connection's turn, and a slice of backlogs lasts 20 ms at most.

## Cost

A response's headers are some dozens of bytes longer. While the budget is full, an honest connection gets one request at a time, and is closed if it holds more than 8 KiB itself.

## Tests

In `Http2ConnectionTest`, the cases on answers that cannot leave, on pings and on a block of headers fail without the fix. `checks/defects/stranger-kills-a-node-over-http2.js` passes on the fixed code.

An independent review flooded a node with a heap of 1 GiB with priorities, settings and pings, and read no answer. It kept serving.
