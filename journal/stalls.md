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

**A second mistake: the JVM's "total safepoint time" leaves out the wait for threads to arrive.** A stall of half a second was recorded as `suspended`, with no time at safepoints. With that wait added, the recorder
reported 99 ms for a safepoint that the JVM's own log gave as 99.7.

## What it found

All runs here had three nodes on six cores of a virtual machine, and the generator on two more. **For most of them the physical machine was contended.** The same workload took 3.3 cores then and 1.3 later, often with
no time reported as stolen. So compare only neighbouring runs.

| Suspect | What the records showed |
|---|---|
| The heap's growth | Confirmed: stalls of 100 to 700 ms in a rush. See below. |
| The scheduler | By far the most records, all while the cores were full: during set-up, and in the first second after it. |
| Compactions | No stall. Eight minutes with more state than memory had one record after their first second, of 51 ms, and it was for computing. |
| The compiler | It took most of a core for the three nodes' first half minute, and so adds to the scheduler's stalls. We saw no stall of its own. |
| The watchdog | Some host loops moved to a new thread in a rush, while the heap grew. We saw no stall under a level load that was its doing. |

**Most bad seconds were not stalls at all.** Two minutes of `peak-changing` had a p99 of 36 ms, and 48 in the worst ten seconds, without a single record. Two things made them:

- *Many short waits for a core.* The worst half minute of one long run, with p99s of up to 216 ms, was exactly the time in which the hypervisor took 1.1 to 1.6 of the cores.
- *Idle release.* From the sixtieth second on, the p99 often sat at 38 ms, which is one round trip more. We had shortened the set-up, so that objects were created and woken within seconds, and hosts took them for
  objects that are used once. At least 4,400 that they had released were then called again. With the full set-up they released none. Real traffic may do the same to an object that cools down quickly; we left the rule as it is.

## The heap's growth

A node's heap used to grow in a spurt when it became tight, to hold ten seconds of garbage. For those seconds every allocation needed new memory, and every thread queued for the same lock in the kernel.

A *rush* is the set-up of 50,000 objects on new nodes, as fast as they answer. A *surge* is a fivefold rise in the rate within 3 s, to 12,000 requests/s. Each figure is one run.

| | Rush: stalls put down to page faults | The longest, ms | Surge: p99 of the worst ten seconds, ms |
|---|---|---|---|
| In a spurt, as before | 179, 91, 10 | 739, 247, 140 | 20, 20 |
| 2 GiB touched at the start, for comparison | | | 14, 19 |
| A thread of its own allocates one huge array (`149cb85`) | | | **573**, 14 |
| A thread of its own fills the heap's file through a mapping (`86023a0`) | 7, 5, 0 | 160, 204 | **53**, 23 |
| **Gradually** (`149cb85`) | 2, 6 | 104, 85 | 27, 21 |

Later, on the quiet machine, we compared spurts with the final code. A rush had 18 such stalls with spurts, the longest of 213 ms, and 0 and 1 with gradual growth, of 50 ms. The nodes then held 8.1 GiB against 6.4 and 6.2.
The surge gave 6.6 and 6.8 ms, with 1.28 and 1.31 cores.

- **The huge array** is larger than any free range, so ZGC must extend the heap for it. But no safepoint can begin while it does. That is probably the half second above: the 512 MiB that a node touches at its start
  hold up a safepoint for about 240 ms in the same way.
- **Filling the file** keeps the loops away from the lock. But its thread takes its page faults in Java code, where they hold up safepoints too: the first two rushes had 12 and 7 such stalls after the start, against 1 and 5 with spurts.
  Smaller steps might have cured that. It also rests on ZGC's internals, and does not work with NUMA.
- **Gradual growth** is what we kept. The heap grows at once to hold two seconds of garbage, and then by an eighth of what is allocated. It is the simplest, removes nearly all of these stalls, and left the nodes with 4.0 and 5.5 GiB after a
  rush instead of 7.2 to 8.1. It did not help in the surge, and may cost a few milliseconds there, since the collector runs more often for the first minute.

We did not make a touched heap the default. It needs a size that suits the machine, and several nodes on one machine would each take it. [An operator can ask for it](../docs/tuning.md#memory).

## Left

- The stalls of two seconds at 100,000 requests/s were not reproduced on eight cores, so they are still unexplained. The next one will leave a record.
- A leader looks up idempotency keys under its shard's lock, and such a lookup may wait for the disk. With UUIDv7 keys that is rare. We did not measure opaque keys with more state than memory.
- The recorder's cost was measured only together with all other changes since `0476bc1`: 145 µs a request against 144 in one pair of runs, and 203 against 191 in another.
