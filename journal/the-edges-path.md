# The path from a socket to its turn

## The problem

The edge's and the host's threads take about 63% of a node's CPU in `peak`, and a request is to cost 0.7 of what it did at 0af4bc01. **The changes in this file do not get there. By the profile they save about 1%.**

## The profile

One node served 5,000 requests/s of `peak` with TLS and tokens, on a busy machine. These are shares of all its CPU but the compiler's, from async-profiler with the kernel included.

| Work of the edge's and the host's threads | % |
|---|--:|
| `send` and `recv` | 9.5 |
| Sleeping and waking | 6.2 |
| TLS, with our gate and meter around it | 7.6 |
| The object's code, with its arguments and result | 6.0 |
| Committing | 2.7 |
| The host's intake | 3.7 |
| Admission and routing at the edge, with the hashing of keys | 3.1 |
| Netty's parsers of HTTP and of frames; the JSON of a frame | 1.6; 1.4 |
| Weighing messages for a mailbox | 1.5 |
| Handing out events | 1.0 |
| Parsing arguments again, for a key's fingerprint | 0.3 |
| The rest, of which no method has 1% by itself but the JVM's dispatch and barriers | 18 |

We had expected JSON that is parsed twice, timers and meters to matter. A call has no timer of its own, and the other two have under 1% each.

## What we changed

Each figure is from one profile before and one after, in % of the node's CPU.

| Change | Before | After |
|---|--:|--:|
| A record of TLS no longer searches the pipeline for its connection | 0.7 | 0.3 |
| One event needs no stream, and is copied once less | 0.9 | 0.6 |
| A socket's result is copied once less. Its garbage fell from 4.6% to 2.8% | 1.7 | 1.5 |
| With tokens, a key's marker rides in the call's commit: saving it | 1.3 | 1.7 |
| &emsp;applying it | 2.5 | 2.4 |

The node makes 7% less garbage. **No benchmark shows a gain in CPU.** These are three runs of each version in turn, of `peak` at 20,000/s, and the later versions also have [reads from saved state](saved-reads.md).

| µs a request; warm write p99 above the floor, ms | Before | After |
|---|---|---|
| Plain, `abbd08e5` against `b34a502c` | 267, 278, 256; 27, 31, 13 | 283, 271, 256; 35, 15, 19 |
| With TLS and tokens | 302, 289, 287; 20, 22, 17 | 317, 299, 308; 28, 57, 102 |
| The same, `10c7d4ff` against `ce9a2341`, which both have the single commit | 307, 286, 285; 14, 12, 12 | 282, 314, 280; 14, 13, 12 |

We found no cause for the second row's loss, and the third did not repeat it. Security added 10 to 21% in `b34a502c`.

**We expected more of the marker.** A keyed write with a token now makes one commit instead of two, but it still has two rows in storage and two records at the host, and those are the cost.
One row would do if a lookup scanned all keys of that millisecond, but a client can give any number of keys one time. A mark on the lease with the latest time of any caller's key would need no row,
but would refuse new calls wherever edges with and without tokens serve one object.

## Each interface

These are single runs of 1.5 to 2.5 s with TLS and tokens, on four shared cores, with a floor of 30 ms for a write. Each client waits for its answer and checks it. There were 16 clients for small values and one for large ones.

| Median, ms | Write of 100 B | Read | Write of 500 kB | Read |
|---|--:|--:|--:|--:|
| HTTP/1.1 | 34 | 1.2 | 45 | 4.2 |
| HTTP/2 | 35 | 1.1 | 45 | 6.6 |
| Socket | 34 | 0.7 | 47 | 3.0 |
| The TypeScript client | 37 | 4.9 | 45 | 5.5 |
| The Java client | 42 | 2.3 | 49 | 8.5 |
| Yjs, from one editor to another | 37 | | 136 | |

The widest gaps are a large Yjs update, and a large result over HTTP/2, which costs the edge 2.9 ms against 1.1. We looked into neither.
A small read costs either of our clients about 500 µs of its own CPU, against 90 for Node's bare `https`.
