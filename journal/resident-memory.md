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

In twelve minutes of the full workload with it, a node's native memory in use stayed between 372 and 384 MiB from the second minute on. Its live Java objects took 403 MB after seven minutes, and again after thirteen. We found no leak.

## The full soak

This is one run of `bench soak --dev "--rtt 30,80,150"`, again with `MALLOC_ARENA_MAX=192`. The nodes and the client shared five cores, which they kept nearly nine tenths busy. Builds, tests and other clusters used the same disk.

| To minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 24 | 26 | 28 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Resident, MiB | 1,756 | 1,778 | 1,836 | 1,796 | 1,795 | 1,776 | 1,774 | 1,751 | 1,677 | 1,626 | 1,625 | 1,635 | 1,609 | 1,625 | 1,624 |
| Disk, MiB | 5,171 | 6,072 | 7,537 | 7,468 | 5,490 | 5,654 | 5,364 | 6,925 | 6,570 | 7,017 | 5,889 | 5,734 | 6,792 | 5,650 | 6,204 |
| Writes' p99, ms | 1,409 | 228 | **27,001** | **43,516** | 307 | 293 | 348 | 245 | 334 | 326 | 344 | 324 | 255 | 230 | 185 |

It had no election, no lost tenancy and no wrong answer. Memory is level, and the disk rises and falls with the merges.

**The p99 is level only from the eighth minute on.** Before that the cluster fell behind its load, and a wait counts from when its call was due. One node had recorded 108 s of disk stalls by then, and only 3 s in the last twenty minutes.
A full test run had begun on the same disk just before, and a build shared the soak's cores at the lowest priority during its first period. So the shared disk is the likely cause, but we did not prove that. A run on a quiet machine is still owed.
