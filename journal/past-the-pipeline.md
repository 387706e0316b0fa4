# Reading and writing past the pipeline

## The problem

An edge's threads took 74 of the 180 µs that a request of `peak` costs, and were to lose a quarter of that. [Polishing them](the-edges-path.md) had gained about 1%.

This is one profile of those threads, in % of their CPU. Three nodes and the generator shared four cores of a busy machine, and one region got 7,000 requests/s of `peak`, for 12,000 objects.

| Work | % |
|---|--:|
| `send`, which on loopback includes the client's side of TCP | 30 |
| `recv` | 7 |
| Sleeping, polling and waking the host | 8 |
| Netty's pipeline on the way in, with our handlers that count and throttle | 12 |
| The same on the way out, with the encoding of responses | 8 |
| Netty's parsers of HTTP and of frames; Jackson | 5; 4 |
| Routes, admission, routing, rooms and the hand-off to the host | 26 |

The busiest Java method was `AbstractChannelHandlerContext.skipContext`, which reads two fields. So the pipeline's cost is not its work but its memory. A connection has about thirty objects, and is used a few times a second,
so each of them has left the cache by its next use.

There were no system calls to save. The profile had no `epoll_ctl` and no second `recv`, and the time in `send` fitted one call for each answer and delivery, so a result already leaves with its event.

## The design

Those thirty objects exist for what is left over: half a message, a backlog, or bytes for which the kernel has no room. So `DirectSocket` stands between epoll and Netty's channel, and uses them only then.

- A read goes into a buffer of the loop. If it is exactly one request or one frame, it is served from there. ([Several frames are too](from-socket-to-call.md), by now.) Anything else goes down the pipeline unchanged.
- A write of up to 16 KiB is put together in a buffer of the loop and given to the kernel. Only its rest goes down the pipeline.
- Once bytes have entered the pipeline, all later ones in that direction follow them, until it is empty again.
- With TLS the same is done around the connection's own engine, for a read that is exactly one record.

Nothing is kept on the direct path, so every limit on memory and time is still the pipeline's, and so is every refusal of malformed input. HTTP/2, NIO and the JDK's TLS always use the pipeline.

| Option | Why not |
|---|---|
| Fewer handlers in the pipeline | Netty's own channel, configuration, allocator handle and outbound buffer would stay, and they are as cold as ours |
| Our own connections, with no Netty | Every guard would be written again, with TLS and HTTP/2 |
| A parser of our own for the usual request | Two parsers that disagree let a client smuggle a request past a proxy. One instance of Netty's for each thread is warm too. It still takes 3% of the edge, and a sixth of its garbage |
| A scanner of our own for the usual call frame | It would be a second parser of JSON, for 2% of the edge and a fifth of its garbage |
| `TCP_QUICKACK` off before each read | Acknowledgements sent within `recv` are 3% of the edge. But a write takes about as long as the kernel delays one, so most would be sent by its timer instead. We did not try it |

We first decoded a whole frame with thirty lines of our own (`86193ce3`). That was a second decoder too, so each thread now has one of Netty's. The figures below are from before that change.
In a later profile, Netty's decoder takes 1.3% of the edge.

## What it gained

**The edge saves 10 µs, where 18 were wanted.** These are three runs of each version in turn, on a quiet machine: `peak` at 30,000 requests/s for 50,000 objects, with the servers on 12 cores.

| | `7c84f733` | `6bc8fb41` |
|---|---|---|
| The edge's threads, µs a request | 77.9; 76.8; 77.4 | 67.2; 68.7; 63.6 |
| The host's, which did not change | 37.6; 36.3; 36.7 | 37.6; 38.2; 34.0 |
| All | 215; 198; 200 | 201; 195; 176 |
| Warm write's p99 above the floor, ms | 12.6; 11.4; 12.2 | 11.7; 11.1; 10.2 |

The next are single runs of the profile's load, in µs a request. The host's code did not change, so its figure shows how alike the runs were.

| | Edge | Host | The edge's garbage |
|---|--:|--:|--:|
| Before | 82.5 | 55.5 | 5.2 kB |
| The direct path | 70.3 | 55.8 | |
| And the small changes below | 66.6 | 55.6 | 4.1 kB |

| Small change | % of the edge, before and after, by the profiles |
|---|---|
| A small room's event needs no pass and no tree | 1.8; 1.3 |
| Open calls are in linked lists instead of hash sets | 2.2; 1.4, with the other maps' share |
| A query becomes JSON without a mapper | 1.7; under 0.6 |
| The sweep for timeouts looks only at connections that are due | 0.5; none seen |

**Most of the garbage is still there.** It is made by Netty's parser, Jackson's parser and the protobuf `Call`, and we chose to keep those libraries.

Half of what is left is the kernel's.

## TLS and tokens

In one profile with security on, the TLS engine took about 14% of the edge, and Netty's handlers around it now under 2%. Looking tokens up had taken under 1% even before.
**What security adds to a whole request has not been measured again.**

A compressed message of a WebSocket still goes down the pipeline, and its frame is decoded twice. That has not been timed.
