# Compiling beside calls

## The problem

In the seconds after a loss, the survivors' optimising compilers took a third of their cores. In a start they took a quarter. Calls need those cores just then.

## Options

| Option | What became of it |
|---|---|
| Lower the compiler's priority for ten seconds after a loss | Not possible. Only a privileged process may raise a thread's priority again, or take it out of the idle class |
| Exclude methods from compiling for a while, by a directive | Not built. The JVM would never compile them again |
| Stop the threads by a signal | Not built. They may hold a lock that a safepoint needs |
| Niceness 19 for good | A thread then gets a seventieth of a busy core, so a node that is always full would take half an hour to compile its 20 s of code |
| **Niceness 10 for good** | Kept. A thread gets a tenth of what a loop gets on the same core, and all of an idle one |

The quick compiler keeps its share, since it gains most for the least. All compiler threads now start with the JVM, so that none appears in the middle of a failover at the full priority.

## Results

The gain in a start is clear, and that in a failover is not proven. Each figure is one run on a busy machine.

| | Niceness 0 | Niceness 10 |
|---|--:|--:|
| Three nodes start on three cores: CPU of one node's optimiser, s | 4.1 to 4.4 | 1.9 to 2.0 |
| A region is lost at 0.06 of `peak`, on three cores that were full: the last object back, s | 12.6 | 7.9 |
| &emsp;half of them back, s | 4.9 | 5.7 |
| &emsp;the others' p99, s | 6.8 | 7.9 |

On two cores that three nodes filled, their optimisers still got 0.1 to 0.4 of a core together, so such a node does get compiled.

## How cold a failover is

A survivor loaded about 425 classes in the ten seconds around a region's loss. Over half were the planner's, on a coordinator that had just begun to lead, and no failover waits for that.
In a profile of the first seconds, linking and the interpreter's runtime took under 3% of the serving threads. So we added nothing to [the rehearsal](warming-up.md), which already crashes hosts. Raft's elections and the search for detours are still not rehearsed.

Forbidding the compiler's bets (`PerMethodTrapLimit=0`) left it 3.7 core-seconds of work in the first five seconds, against 5.4. That run was otherwise much the worse, so the flag is not set.

## Taken back

At full size, the less the optimiser got, the longer a failover took: [9 s in the idle class, and 15 to 25 s on one core](failover-at-full-size.md#what-failed). It has its usual priority again, [except on nodes with at most four cores](cold-hosts.md).
