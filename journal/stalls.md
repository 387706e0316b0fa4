# Stalls

## The problem

Runs of the same workload gave a p99 of 12, 21 and 172 ms above the floor, and stalls of two seconds stayed unexplained. By the time that a run's table
showed a bad second, nothing was left to look at. We had four suspects and no evidence: the heap's growth, the watchdog's false alarms, compactions and the compiler.

## The recorder

[docs/stalls.md](../docs/stalls.md) says what it records. These were the choices.

| Question | Options | Choice |
|---|---|---|
| How to notice a stall | Give every loop an empty task now and then, or have each loop note when it begins a piece of work. | Both. A node has some twenty loops for its replicas, which mostly sleep, so those keep a stopwatch and are not woken. The few loops for sockets and objects get the task, which also shows a queue or a wait for a core. |
| How to see what threads do | The JVM's thread dump, or one thread at a time. | One at a time. The dump is a safepoint: it would stop every thread until the stalled one had arrived. |
| Where the JVM's pauses come from | The flight recorder, `-Xlog`, or counters. | Counters. The other two write files while the node runs, and the disk may be what has stalled. We did not measure them. |

**A wrong guess: that a thread in uninterruptible sleep waits for the disk.** The first version said so, and then blamed the disk for stalls of the loops for
sockets, which touch no file. The kernel's name for the place of the wait was `shmem_fallocate` in 116 of 124 samples. ZGC's heap is shared memory,
and the thread that needs a new page of it asks the kernel itself, under one lock for the whole heap. The recorder now reads that name for the stalled thread.
