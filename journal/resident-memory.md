# Why resident memory rose in a soak

## The problem

In a [soak of seven minutes](cost-of-0.3.0.md#a-short-soak), a node's resident memory rose every minute. Its heap was limited to 1 GiB, and its cache to 256 MiB.

## What we found

We ran `bench soak` twice with a fifth of the objects, at 1,200 calls a second on four cores. `MALLOC_ARENA_MAX=192` let the C library keep as many pools as it would on 24 cores. The first run had the same rise, which then slowed down:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Resident, MiB | 1,283 | 1,341 | 1,400 | 1,468 | 1,532 | 1,548 | 1,562 | 1,570 |

In the second we asked a node with `jcmd System.native_heap_info`. The other two were alike.

| MB, since its start | 3.5 minutes | 6 | 6.7 |
|---|--:|--:|--:|
| The Java heap | 923 | 923 | 923 |
| Native memory in use | 225 | 369 | 377 |
| Freed, but held by 116 pools | 152 | 173 | 190 |

**Most of the rise was the block cache filling,** which takes minutes at this rate, and is bounded. We had expected a leak, or the allocator alone.

The rest was the allocator, and it was still rising. Asking it to return its free pages gave back 65 to 92 MB on each node.

## The options

| Option | |
|---|---|
| Fewer pools, by `MALLOC_ARENA_MAX` | Not tried. Merges run at the lowest priority, and one could then hold a pool's lock that a loop needs |
| `-XX:TrimNativeHeapInterval` | Not tried. The JVM supports it only with the GNU C library, and warns elsewhere |
| **A store calls `malloc_trim` once a minute** | Built, as `NativeHeap`. It runs on the thread that frees the space of deleted rows |

No soak of the full half hour has been run with it.
