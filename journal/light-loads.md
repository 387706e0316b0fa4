# What a light load costs

## The problem

A counter's write costs about 900 µs at 3,000 a second, and several milliseconds at 200. A lightly loaded process is to cost half as much. **That is missed**: we saved a quarter to a third at 200 writes/s, and little at 3,000.

## What wakes

Three nodes with one write a second woke 3,200 times a second: the links 600 times, the lanes 570, Raft 310, ZGC's director 290, the stall recorder 280, and hosts and logs 220 each.
Each further write adds about 20 wake-ups, since [it waits for no timer](batching.md#the-leader-sets-the-pace) and so has a log entry of its own. At 3,000/s, six tenths of the CPU went to the threads that replicate those entries.
Fewer entries would mean a longer wait, and the p99 there is at its limit already.

The recorder's probes were most of what woke a spare lane or host loop, 40 times a second. A loop that uses under 1.5% of a core now gets two a second. We did not measure that by itself.

## The JVM's options

Two clusters ran side by side on the same four cores of a busy machine, each with 200 writes/s, and were measured for 15 s after 45. The figure is the CPU of the threads that serve calls. Each is one pair, and differences under 4% are noise.

| Option | Change | |
|---|--:|---|
| `-XX:+UseTransparentHugePages` | −11% | **Kept.** All rows below have it on both sides |
| The optimising compiler's thresholds at a fifth, with `Tier4LoadFeedback=1` | −20% | **Kept** |
| `CompileThresholdScaling=0.25` | −31%; −26% | A cold start suffers: see below |
| `prefetchw` for allocation, twice as far ahead | −4%; +4% | |
| No compact headers | −1% | |
| Less profiling of types | −1% | |
| No AVX-512 | −2% | |
| Class metadata and `malloc`'s arenas collapsed into huge pages | 0% | |

**Huge pages for code.** We had left that option out because ZGC's heap ignores it, but the code cache heeds it. Under `peak` at 70,000 requests/s we gave it to each of the three nodes in turn, in six runs: that node took 2.6% less CPU.
`prefetchw` gave 0.9% in the same runs, which is within their noise. Only Linux knows the option, so it is in `server/linux.options`.

**Compiling sooner.** At 70 calls a second, a method runs for over a minute in code that records a profile, and a periodic task for much longer. So this gain is for a node's first minutes or hours; it would reach the same state by itself in the end.

The danger is a cold node under a heavy load, whose compiler has too much to do already. So we started two clusters on two cores each, and gave them 2,000 writes/s at once. The second pair of cores was the faster.

| p99 of the first 30 s, in seconds | First cores | Second cores |
|---|---|---|
| As it was | 5.1; 5.1 | 3.0 |
| `CompileThresholdScaling=0.25` | | 5.4 |
| That, with thresholds that rise faster with the compilers' queues | 3.5 | |
| What we kept | | 3.1 |

## At 3,000 writes a second

Three runs each in turn, on 24 cores, for 8 s after 12. Other tenants disturbed one run of each.

| | Without the two options (`bdd3c6db`) | With them (`f853dd11`) |
|---|---|---|
| CPU for a write, µs | 938; 837; 1,132 | 913; 1,147; 842 |
| &emsp;of which the optimising compiler, in the calm runs | 28; 22 | 64; 60 |
| Above the floor, p50, ms | 1.9; 1.6; 6.0 | 1.8; 3.7; 1.7 |
| &emsp;p99 | 4.8; 4.2; 14.5 | 5.2; 10.7; 5.4 |

Both were built with the pace of light loads restored, which those commits' switches override. So early in a run, the extra compiling takes what the other threads save, and the p99 may be half a millisecond worse.
