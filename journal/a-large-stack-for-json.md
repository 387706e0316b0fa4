# A large stack for SQL that uses JSON

## The problem

SQLite's code for JSON recurses as deep as a path or a JSONB value is, and often allocates nothing meanwhile, so `Allocator` cannot check the stack. A full stack in C ends the process. A guard in front of six functions [missed the others](bugs/deep-jsonb-path-ends-its-hosts.md).

A value has at most 2 MiB, so the depth does have a bound. On 3.45.1 the worst inputs of `DeepJsonTest`, malformed blobs with up to two million levels, take about 200 MB of stack.

## Options

Only the first and the last were built.

- **A guard for each function.** Any function that takes a blob can recurse, and so can two operators, the aggregates and the virtual tables. The guard also passed values through a second connection, which broke `json_set` with an infinite number.
- **A large stack for every turn.** Endless recursion in Java, an ordinary bug, would then fill all of it, and the collector would have to walk millions of frames.
- **Switching stacks within the thread.** SQLite calls back into Java, and the JVM does not allow that from a stack that it does not know.
- **A second thread with a large stack.** Chosen.

## The design

`JsonUse` tells from the texts of a statement and of the schema whether it can reach that code. If so, `Connection` runs it on a `DeepThread`, which has 512 MiB of address space. The rule is the same for every version, so the tests cover it with any library.

Pages and the clock are still read on the turn's own thread. The two threads share one core, as a turn and its Node process do. The watchdog counts the second thread's CPU, and lowers its priority with the turn's. After a statement of over 1 ms, the stack's memory goes back to the system.

## Cost

On 3.40.1, in one process, the best of four runs:

| | Before | After | After, with six busy loops on the four cores |
|---|---|---|---|
| `SELECT 1` | 1 µs | 1 µs | 1 µs |
| One `json_extract` | 2 µs | 8 µs | 17 µs |
| An insert with `json_set` | 12 µs | 10 µs | 22 µs |
| `json_extract` over 50,000 rows | 71 ms | 75 ms | 97 ms |
| `json_set` over 50,000 rows | 225 ms | 47 ms | 63 ms |

If the schema uses JSON, every statement pays those 6 µs. The 200 MB of a worst input are held for about 0.2 s, for each turn that runs one, and are not part of SQLite's 64 MiB.
