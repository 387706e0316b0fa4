# A review of the faster call path

After the host, the edge, HTTP and the links were rewritten for speed, somebody who had written none of it read it all.
No wrong answer was found. Two ways to fill an edge's memory were, and three tests had become weaker.

## Memory that nothing bounded

**Requests sent ahead.** An edge stops reading a connection while a request waits. But Netty's decoders ask for one more
read whenever they hold half a message, and with large bodies nearly every read ends in one. This was older than the rewrite.
`Holding` now passes on no read while reading is stopped. On a real socket, with one answer left unread and 600 bodies of 1 MB behind it:

| | Taken in by the edge | Counted |
|---|--:|--:|
| Before | 600 MB | 21 MB |
| After | 4 MB, the kernel's buffers included | 14 MB, most of it the answer |

**A move.** A connection that changed loops with a request half read was counted again only at its next read, which need
never come. It is now counted as it arrives.

## Tests that had become weaker

| Test | What was lost | Now |
|---|---|---|
| `QuarantineTest` | Reloading cures a leak in a static field, so no test was left in which a node halts for want of memory | the old test again, with a leak into the JDK |
| `LazyStateTest` | Storage no longer fell far behind. With trimming changed to drop unsaved writes, it still passed | storage stalls in half the seeds, and a direct test fails on that change |
| The simulation short of memory | An activation had halved, and the budgets had not: 186 evictions in 300 seeds, down from 265 | budgets halved: 250 |

Five other planted mistakes, in the state cache, a turn's ranges and the key check, were each caught.

## What held

The contract's tests and those for frozen, lost and full hosts passed with three loops in each host and each edge.
Those for calls, sockets, bad input and a small heap also passed with connections sent to a random loop after every answer.
