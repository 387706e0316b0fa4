# The heap's memory, early and in huge pages

## The problem

Two findings had one cause. A cache miss [costs twice as much](cpu-per-request.md#where-the-time-goes) on our virtual machines without huge pages. And a loop that extends the heap
[stands still](stalls.md#the-heaps-growth) while the kernel finds the memory. ZGC keeps its heap in a file in shared memory, and the kernel by default gives such files only small pages.

## The options

| Option | Why not |
|---|---|
| `-XX:+UseTransparentHugePages` in the supplied deployments | It needs a setting of the whole machine, which a container cannot make, and a plain `./tenure node` would not have it. |
| Another collector | Their [pauses](collector.md). |
| `MADV_COLLAPSE` on the heap as it is | It copies pages that are in use, and does nothing for growth. In one run of `peak` it took 16 s on six threads for 15 GB. |
| Touching the file from Java (`86023a0`) | Page faults in Java code hold up safepoints. |
| **Making each page huge before the collector takes it** | |

`HeapPages` reads from `/proc/self/maps` which pages of the file are in use. ZGC takes the lowest free ones next, so it maps each of those, and calls `MADV_POPULATE_READ` and `MADV_COLLAPSE`.
The second works whatever `shmem_enabled` says, unless that is `deny`. Both are native calls, so no safepoint waits for them.

It rests on ZGC's internals, but only for speed. The mapping is read-only, and nothing is ever freed through it. If ZGC takes other pages, as it may with NUMA, they are collapsed a second later,
and the prepared ones wait for their turn. Before Linux 6.1 the pages are small, and before 5.14 the node touches its reserve as it used to.

## What it gained

Under `peak`, 23.6 GB of the three heaps were mapped in huge pages, with the kernel's default settings. A test shows that a prepared heap grows with few faults.

We did not time this change alone in repeated runs. `counters` at 20,000/s, whose pace is the same as before, took 169, 154 and 148 µs with it and
[some small changes](the-tail-at-peak.md#what-we-kept), against 192, 163 and 161. That is about 5%, and the ranges overlap.

In the one run in which we collapsed the heaps under `peak`, the p99 of a second was 22 to 29 ms afterwards, and 28 to 212 before. But those were also the run's last seconds.

A rising load with the edges apart, which had shown stalls of a second, was not run again.

Compiled code is [in huge pages too](light-loads.md#the-jvms-options), by the JVM's own option.
