# A small, quick start

## The problem

Three idle nodes of `dev` took about 1,000 MiB, and 17.7 s from their start to the first write on three cores. Both were to fall to 0.6 of that. **Both are missed.** The first start after a build takes about 0.9 of the time and 0.75 of the memory. Later ones come close, with 0.60 to 0.65 and 0.58 to 0.64.

## Where it went

A node's start took 15 s of CPU: 4.4 s in the optimising compiler, 2.1 in the quick one, 3.4 on the main thread, and 1 in making the heap's pages huge. The rest is spread over 11,000 classes and 1,800 lambdas.
About 20 MB of objects are alive, but the heap had 240 to 270 MB, because nothing limited it for the first five seconds and `HeapPages` then gave all of it memory.

## What was tried

These are single runs on three cores of a busy machine, where equal runs differ by up to two seconds. Memory is the nodes' proportional set size, four seconds after the first write.

| | First write, s | Memory, MiB | |
|---|--:|--:|---|
| 02eea3b8 | 18.0; 17.7 | 995; 993 | |
| The new Raft and log | 17.0; 17.0 | 884; 894 | |
| [A lower priority for the optimiser](compiling-beside-calls.md), and only the chosen command's options are read | 12.5 | 908 | Not measured apart. [The lower priority is gone again](failover-at-full-size.md#what-failed) |
| That, and a soft limit of 64 MiB | 23.1 | 648 | The collector ran without pause |
| A floor of 96 MiB, and a start's garbage does not size the heap | 13.0; 13.2 | 901; 752 | The collector still ran dozens of times |
| **A floor of 128 MiB from the first moment, and small pages for an idle heap** | **12.8** | **711** | Kept |
| That, trimming `malloc` every 3 s, and tenuring after one collection | 11.8 | 670 | A store trims after a minute anyway |
| The floor of 96 MiB, with the AOT cache | 9.8 | 774 | Replaced, as below |
| Shenandoah, generational | 14.5 | 1,176 | |

## An archive of classes

The AOT cache took 40 s to make, had to be asked for, and saved no memory. The JVM moves such a file to a random address, and so each node rewrote all of its pages.
A plain archive of classes takes 7 s to make, from lists that the nodes write as they start. So `dev` now makes one by itself, in the background, and maps it where it was made for. `./tenure node` uses it too, but keeps the random address.

These are single runs on three busy cores again, on a quicker day.

| | First write, s | The nodes' CPU until then, s | Memory, MiB |
|---|--:|--:|--:|
| 02eea3b8 | 13.4 | 33 | 959 |
| Without an archive | 12.5 | 32 | 725 |
| **With one** | 8.7; 10.0 | 20; 25 | 610; 602 |
| That, with classes that are linked ahead | 10.1 | 24 | 600 |

| Three runs each of the finished code, and of 02eea3b8 just before them | First write, s | The nodes' memory, MiB | That of `dev` itself |
|---|--:|--:|--:|
| 02eea3b8 | 13.9; 12.9; 13.4 | 949; 955; 987 | 69 |
| With the archive | 8.7; 8.4; 8.0 | 607; 593; 576 | 83 |

These runs are from before `dev` kept a history by default.

Making it in the build would serve the first start too. But that needs a trial run in each build, or a list of 10,000 classes in the repository.

## What limits it

ZGC counts 60 to 80 MB as used however little is alive, since it keeps partly filled pages of 2 and 32 MB. Outside the heap, a node's part of the archive takes 44 MB, compiled code 20 and its own copy of RocksDB 9. So a node cannot get much under 200 MiB with this collector, and the target is 190.

On three cores the start is bound by CPU. The two compilers take over half of it, because [their thresholds are low](light-loads.md).

A node that is started by `./tenure node` still [touches a reserve](cold-jvms.md) of 512 MiB, which `dev` leaves out.

## The heap of a busy node

At `peak` the collector takes about 2 µs of a request. Giving the heap new memory takes 0.7 to 5 more for as long as it grows, which is up to a minute after the load has risen.
We gave the three nodes of one cluster different rules, at a quarter of `peak`. These are the sums of four readings of 15 s each, in cores.

| | New memory | Collector | Both |
|---|--:|--:|--:|
| As it is | 0.10 | 0.12 | 0.22 |
| Growing more slowly the more garbage fits (ecf5ff2ee) | 0 | 0.19 | 0.19 |
| That, and tenuring after one collection | 0.07 | 0.18 | 0.25 |

What growing saves, collecting costs, so the rule stays. The heap and compiled code were in huge pages already, and objects had compact headers.
