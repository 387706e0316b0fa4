# A host linked functions of Linux on every system

It was a lead from reading the code. No Mac was at hand, so it was not seen on one.

## Cause

`SharedCore` calls `sched_getcpu` and its kin only on Linux, and kept their handles in a nested class that was to load at its first use.
But a host initialises all of the runtime's classes before it loads a jar. Without those functions that fails, and the host would not start.

## Fix

The class links nothing on other systems. That costs nothing. The runtime's other functions are SQLite's, or optional, or part of POSIX.

## Tests

`SharedCoreTest` gives a JVM another system's name, and demands that nothing is linked.
