# HTTP/2 at the price of HTTP/1.1

## The problem

A small write cost a node 1.7 times as much over HTTP/2 as over HTTP/1.1 when streams shared a connection, and 3.3 times when each connection had one at a time, as a browser's has.
In a profile of the first case, about three fifths of the serving threads' time went to the protocol, and none of it to the kernel. Each stream got a new channel with six handlers, which was taken apart again. A response became three buffers with a chain of promises each, and passed a queue of priorities.

## The options

| Option | Gain | |
|---|---|---|
| Serve plain calls straight from the frames, and leave the rest to the channels | All of it | Two ways that must agree on every route, check and limit |
| Keep the channels, under Netty's connection and encoder | About half, estimated from the profile | |
| **Keep the channels, and have Netty only read** | Nearly all | This is what we built |

A `StreamChannel` is to the handlers what a connection of HTTP/1.1 is: it carries one request after the other. So there is still one set of routes, checks and limits.
Netty's `DefaultHttp2FrameReader` still parses every byte that a client sends, HPACK included. What is now ours is the table of streams, the windows for sending, and the writing of frames, which all go into one buffer for each pass.

- **A channel is used again only if its stream has ended in order, and its handlers are idle.** A proxy puts many users' requests on one connection, so a cancelled call's answer must not reach the next stream. A reset closes the channel.
- **Spare channels last a second,** and all of a node's together may take 2% of its heap.
- **The client's windows are 2 MiB,** where they were 64 KiB. A body was always taken at once and counted, so the small window protected nothing, and cost a body of 1 MiB sixteen round trips or more.
- **Priorities are ignored.** Streams that wait for the connection's window take turns.

## What it gained

These are µs of one node's serving threads for a write to one of 2,000 counters, from `h2load`, with three nodes and the client on three busy cores. Each is one run of 4 s after 35 s of warming up.

| | Before | After |
|---|--:|--:|
| HTTP/1.1, 256 connections | 29 | 33 |
| HTTP/2, 8 connections with 32 streams each | 48 | 24 |
| HTTP/2, 256 connections with one stream each | 97 | 45 |

The first row's code is the same in both columns. The changes were not timed one by one. What is left in the last row is flat: the request passes two pipelines, where one of HTTP/1.1 [passes none](past-the-pipeline.md).

## How it was checked

The tests of floods, unread answers and stopping were written for Netty's codec, and pass. One of them now runs its channel's tasks itself, which the old codec's empty flushes had done for it.
`Http2StreamsTest` is new, and has the rules that Netty used to keep. curl, nghttp2, Node's client and the JDK's all work with it.

`h2spec` (af83a65, strict, without TLS) passes 139 of its 147 cases, and skips one. It had found that a head without a method, scheme or path was [not reset as malformed](bugs/http2-head-without-a-target.md). These seven remain, and no call runs in any of them:

| Cases | What the edge does | Why |
|--:|---|---|
| 1 | Answers a wrong preface in HTTP/1.1 | One port speaks both |
| 4 | Ignores data on a stream that it has answered or that was reset | The suite follows RFC 7540, and RFC 9113 allows that |
| 2 | Resets a stream whose id is old, and keeps the connection | It keeps no record of closed streams, so that head may be a trailer which crossed its reset |
