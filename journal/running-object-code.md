# Running object code

## The problem

A turn usually takes a microsecond or two, and the host wants to run it without a thread switch. But it is the user's code:
it may loop, block, recurse, or call `System.exit`. That must cost its own object alone, also on one core, where the same
thread renews the tenancies that keep every other object alive. Java cannot kill a thread, and does not preempt virtual ones.

## Options

Figures are from `TurnCosts` (among the tests of `io.tenure.app`): ZGC, a pre-touched heap of 512 MiB, a shared machine whose
speed varied about twofold. Each range spans the medians of three runs. A turn is `Counter.add` on state in memory, from its
JSON arguments to its JSON result.

| CPU for each turn, µs | 1 core, 1 object | 1 core, 100 objects | 4 cores, 1 object | 4 cores, 100 objects |
|---|---|---|---|---|
| On the loop | 1.2–2.1 | 1.5–2.3 | 1.2–2.1 | 1.5–1.8 |
| On a virtual thread, and back | 9.8–10.9 | 8.6–9.4 | 67–70 | 11–13.5 |

**A virtual thread for each turn** is the obvious design. One hot object's turns cannot overlap, so with several cores each
waits for two sleeping threads to wake: 85–92 µs a turn, or under 12,000 a second. And it does not solve the problem, since
on one core an endless loop keeps the only carrier.

**On the loop, with nothing more**, is fastest, and the first endless loop takes the host down.

**On the loop, and move the loop when a turn stays** is what we do. The usual turn pays for two atomic operations.

## In the whole system

Those figures are of turns alone, on a few objects. So we also put a virtual thread for each turn behind the host's `Turns` port
(commit `3e52dc4`, with `-Dtenure.virtual.turns=true`; it has no time limit, which flatters it). CPU of the host's loop, its watchdog and
the carriers, in µs a call. One run each, on a busy machine:

| | On the loop | Virtual threads |
|---|---|---|
| `counters`, 20,000/s, three nodes on 5 cores | 16 | 40 |
| &emsp;write p99 above the floor, ms | 22 | 113 |
| `peak`'s mix, 10,000/s, the same nodes | 41 | 91 |
| &emsp;write p99 above the floor, ms | 12.6 | 12.4 |
| One host alone, the mix at 36,000/s, 4 cores | 24–25 | 34–40 |
| &emsp;its loop is busy | 79–82% | 48–54% |

Each turn wakes a carrier and then the loop: 21,000 sleeps a second against 3,600 for the counters. So they lose, and were removed. But the
last line (where our side had two spare loops, which took little) is in their favour: they use more cores, and one loop is not enough for a large machine. We got that without a wake-up for each turn,
by giving a host [several loops](host-speed.md#more-cores).

## How it works

1. The loop shows the running turn in an atomic reference. A watchdog looks every 10 ms, and sleeps while no turns run. If it
   sees the same turn twice, it takes the turn out of the reference and starts a new thread for the loop. The old thread,
   finding the reference empty, posts its outcome like any outsider and ends.
2. If that type and method stalls the loop again within half a second, it goes straight to side threads for 250 ms, doubling up to
   16 s while that goes on. One stall is forgiven, since the first turn of a process loads classes, and usually causes one. A turn
   that neither computed, nor waited, nor was in native code only lacked a core, and is not counted. Each
   method gets at most 64 threads, of 256 in all, and 8 whatever the others have taken.
3. Once a method's slow turns have used 200 ms of CPU between them, their threads get a lower priority from the OS.
4. After 5 s the turn is interrupted, and the checks that were woven into its loops and method entries throw. Time is counted in
   the watchdog's ticks, each worth at most 100 ms, so a frozen process does not blame the turn.
5. A second later, code that is still running (inside the JDK, or in a wait that ignores interrupts) is abandoned with its thread.

A check is one volatile read. Against the same code unwoven, in the same process:

| Summing an array | Recursive Fibonacci | Counting words in a `HashMap` |
|---|---|---|
| 1–32% slower | 10–25% slower | 3–27% slower |

The checks leave the stack as it was, so the weaver keeps the compiler's stack maps. Computing new ones would need every class that
the code mentions, optional dependencies included. As a trial we wove the server's own libraries: 8,263 classes passed the
verifier and none failed it; 162 could not be linked for want of another class.

What others wait on one core, with a counter's turn due every millisecond for 6 s:

| Objects in endless loops | p50, ms | p99 | Worst |
|---|---|---|---|
| 0 | 0.1–0.2 | 1.2–2.9 | 5–11 |
| 1 | 0.1 | 4.4–5.4 | 15–25 |
| 50 | 2.1–2.4 | 36–55 | 62–80 |
| 50, first version (one run) | 201 | 3,037 | 3,091 |

## What failed, and wrong guesses

- **Moving slow turns aside is not enough.** The first version started all 50 at once, and lowered their priority after 100 ms.
  But the watchdog, which does the lowering, was one of the threads that they starved. Others waited 3 s, longer than a tenancy.
  Now a method starts two turns at a time, and more only as those end or are found slow.
- **Priority by the clock punishes the innocent.** The second version lowered any turn that had been aside for a tick or two. On a
  crowded core that includes a turn which merely waits for the CPU, and which could then starve up to its time limit. So
  priority goes by CPU used.
- **Stopping can itself take too long.** `try { recurse(); } finally { recurse(); }` passes a check in every frame on its way out.
  With a new stack trace for each, that outlasted the second of grace. The error is now made once.
- **The check belongs before the backward jump**, not at the head of the loop. The head may lie inside a `try` that catches
  `Throwable`, and the loop would go round for ever on its own failed checks.
- **A benchmark that blamed the loop.** Whichever case ran first cost 4–15 µs a turn, and we suspected the watchdog of false
  alarms. It raised one. The cost went away with a pre-touched heap: on this virtual machine, memory is dear the first time that it
  is used, and ZGC grows into all that it is allowed.
- **False alarms were not harmless.** At first one stall sent a method aside. On crowded cores the loop's thread is now and then
  descheduled for 40 ms in mid-turn, the spells doubled, and `counter.add` spent most of a benchmark on side threads.
- **Jackson is lenient in more places than its switches suggest.** It takes 200 for a `byte` and `"NaN"` for a `double`, and gives
  a record's missing `int` a zero even when told to fail on nulls for primitives.

## What is left

- Turns of up to about 10 ms stay on the loop. Many of them delay other turns, though never a timer by more than one turn.
- Lanes go by method, not by object. A method with 64 abandoned turns fails at once on that host, until one of them ends.
- Memory is guarded only roughly. A turn is stopped if it has allocated a quarter of the heap and the heap is half full, and its
  own code may not make a larger array. For the rest see [memory and quarantine](memory-and-quarantine.md).
- Threads that object code starts are not stopped.

A counter in memory takes 138 B here (the author's object, its cell and their context), without its name and the host's records.
