# From a client's socket to its call, and back

## The problem

[The new data path](new-data-path.md) allows 4.5 µs and about 0.5 kB for HTTP and WebSockets. A profile of `peak` showed 10.1 µs and 3.2 kB, beside 25.2 µs in the kernel's `send` and `recv`.
A request made a map of headers, a copy of its body, and a response as a string. A frame made a parser of JSON, and each answer and event was built as a string and a buffer before it was copied.

**The stage has missed both budgets.** It now takes 8.6 µs and about 1.5 kB.

## What was built

| Change | Why |
|---|---|
| A loop reads up to 64 sockets before it parses any, and sends its HTTP answers in a row (`DirectIo`, `Flusher`) | A system call pushes the loop's own code out of the cache |
| Netty's parser fills one array of headers, with a word that rules out most absent names (`RequestHeaders`). Netty's validators still check each | About thirty names are asked for, and a request has two to five |
| A body or a frame is parsed where it was read. Assertions overwrite those buffers after use | The call's own arguments are the only copy that is kept |
| Frames share a `ReusedParser`, which is told which names to expect | Making a parser and its names was a quarter of the stage's garbage |
| Up to eight whole frames of one read stay off the pipeline | A read with two frames used to go down all of it |
| A response, a result or an event only refers to its value until the flush, and is then written into the loop's buffer (`EncodedResponse`, `OwedFrame`) | No string or buffer is made for it. An event's few bytes of head are written again for each listener, which needs no shared frame |
| One pass's answers to a connection of HTTP/2 leave in one write (`Http2Flushes`), and a head is read back without splitting strings | Netty made a system call for each stream |
| Connections no longer move between loops | Loops now share threads by themselves |

## What it gained

These changes were not timed one by one, and other work shared the machine. Each figure is from one run, and **the two profiles had different loads and threads,** so they show no more than that the gain in time is small.

| For a request of `peak` | Before, at the full rate | After, at a quarter of it |
|---|--:|--:|
| HTTP and WebSockets, µs | 10.1 | 8.6 |
| Clients' `send` and `recv`, µs | 25.2 | 22.1 |
| Garbage, kB | 3.2 | 1.5, from about 60 samples at 4,000 requests/s |

The garbage includes 0.4 kB for the call's own names and arguments. Of the rest, a third is made inside Netty's parser, which has no hook for a header's value.
The time is flat. No method has over 0.5 µs, and the largest are the first touches of a connection's objects. Netty's two parsers take about 1.4 µs together, and Jackson about 1.

## Other ways to call

These are µs of one node's serving threads for a request from `h2load`, with three nodes and the client on three cores. The reads are of 2,000 counters, at 10,000 a second.

| | Before the changes to HTTP/2 | After |
|---|--:|--:|
| HTTP/1.1, 200 connections | 25 | 23 |
| HTTP/2, 200 connections with one stream each | 99 | 91 |
| HTTP/2, 8 connections with up to 64 streams | 77 | 47 |
| Writing a value of 100 kB, over HTTP/1.1 | 1,325 | |
| Reading it | 210 | |

Other parts of the path changed between the two columns, as the first row shows. Most of a large write is the host's hashing and copying of JSON.

**HTTP/2 is the worst gap.** Each stream gets a channel with a pipeline, a `Holding` and a timeout, and its response is written as HTTP/1.1 and read back. Closing the gap means serving streams from Netty's frame listener,
and giving the routes an exchange that is not a connection. Every guard on a stream would have to be built again. [Keeping the streams' channels](http2.md) later closed the gap without that.

With TLS and tokens, at a quarter of `peak`, the engine takes 4.5 µs to encrypt for clients and 3.8 to decrypt, nearly all inside BoringSSL. Checking a remembered token takes under 1.

## What was not tried

| Option | Why not |
|---|---|
| Parsers of our own for heads, frames and their JSON | They could save 2 µs at most, and would repeat the rules against smuggling |
| Delaying TCP's acknowledgements | Those sent within `recv` cost 1.1 µs, and the option has to be set again with a system call. The prototype saved 2% of its packets |
| Fewer system calls | A poll already reads each socket once. On loopback, over half of `send` is the client's side of TCP |

An answer of over 4 KiB on a WebSocket is still sent at once, so that it counts toward the edge's memory. That is 6% of the time in `send`, and an event that follows it in the same pass takes a second write.
