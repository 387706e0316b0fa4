# Testing replication under seeded schedules

## The problem

Version 0476bc1 lost acknowledged writes when replicas moved, and no test noticed. Each kind of test left out one ingredient. The model of the
restart gate had no change of voters. The simulation replaced Raft with a perfect log. The tests of the `raft` package ran JRaft, but handed it
placements that the test's author had thought of, and never the planner's. Torture ran everything, but let the cluster recover after each fault,
and played drains only on request. The defects needed a move, a replica that had missed it, and a crash, all at once.

So we wanted the real code, from the coordinator down to the files, under thousands of random schedules of overlapping faults.

## How to run many nodes cheaply

The server's timers are seconds long, and the interesting stories take a minute or more. We considered three ways.

| Way | For | Against |
|---|---|---|
| Real threads and real time, over a network in memory | little to build | a schedule takes minutes; a busy machine misses deadlines; a failure cannot be replayed; a thread cannot be killed or paused |
| The same, with every timer divided by a scale | some times quicker | JRaft has its own clocks; the faster the scale, the sooner a busy machine fails; still no replay |
| Virtual threads on one real thread, in simulated time | costs only the processor's time; replays; deadlines cannot be missed; a crash is just never running those threads again | reaches into the JDK |

We built only the third. JRaft, Netty and the server create threads in five places, and read clocks in many. Copies of those classes are patched with the JDK's class-file
API before a run, and the server's sources have no seam for it. That had a second benefit: the same harness runs against the code before and after the fix.

Each schedule gets a JVM of its own. That costs the warm-up each time, but a seed then does the same alone as among others, and nothing has to be cleaned up after a kill.

Because Netty's channels are replaced and not our transport, a node is started through `main` with ordinary flags. The harness knows four things about the server: its command line,
its admin paths, the `Machine` interface and the cluster map. It does not know about placements, reports or the gate, so it cannot share their mistakes.
