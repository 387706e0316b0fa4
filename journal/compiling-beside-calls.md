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
