# The time that the tests take, and the quick tier

CI allows 30 minutes on 32 cores, and `./tenure test` took about 28.5. On a small machine it takes over an hour, so people chose test classes by hand.

## Where the time went

Maven tests two modules at a time. In one run of CI the longest chain was this:

| Step | Minutes | Beside it |
|---|--:|---|
| Small modules | 0:30 | |
| `server`, of which about 1:40 are Spotless and Error Prone | 8:48 | `bench`, 2:11, and the models |
| `torture` | 7:45 | `schedules`, 7:37 |
| `system-tests`, six classes at a time | 9:05 | |
| The scripts of known issues | about 2 | |

Runs had failed by one test that depends on timing, so no change was allowed to raise the peak load on such tests.

| Change | Gain | Verdict |
|---|---|---|
| Do not run the scripts of known issues | About 2 minutes | Done. [No verdict of theirs counted](defect-scripts.md) |
| Start the system tests of the secure cluster early, and five long classes before the short ones | An estimated 1 to 1.5 minutes | Done. See below |
| Make the schedules parallel | None by itself | They are not on the chain. If they ended sooner, the system tests would start beside torture |
| Run two of torture's fixed seeds at once | An estimated 2 minutes | Not tried. They limit waits in real time, and their clients would share a JVM with a flood |
| More JVMs for the server's tests | Probably little | Not tried. The storms already use every core, and the group tests would have more beside them |
| Run Spotless and Error Prone in a second Maven | An estimated 1.5 minutes | Not tried. It needs a second build folder, and two Mavens must not download into one repository at once |

Ten classes of system tests take turns on one secure cluster, for about three minutes in all. They came last, so in a run on a busy machine only one class ran during the last 75 s.
We first took their base class's `@Order` for the cause. But JUnit's `@Order` is not inherited, and they came last only by the order of the files. `OnSharedCluster` had such an idle `@Order` too.
A trial with 46 classes that only sleep showed that a class which waits for the secure cluster takes no worker, and that no more than six ever run.

## The quick tier

| Way to choose its tests | Verdict |
|---|---|
| A list of classes or packages | It rots. Packages such as `raft` and `net` mix tests of both kinds |
| A tag on each slow class | It needs over a hundred tags, and a check that none is missing |
| **That check alone** | Chosen. `QuickTier` follows a class's bytecode through the test code that it uses |

The first rule left out every class that makes or starts a `Thread`. That silently took out 56 scenarios of the simulation, whose side threads run in step with it. `QuickTierTest` now fails if that happens again.
Real RocksDB is left out because it has threads of its own: `SlicedScanTest` has failed by chance without using any clock. The rule does not follow the server's own code, so it names the three classes there that tests use to get threads.

These are single runs of `./tenure test --quick`, with two JVMs on three cores of a machine whose other cores were full:

| Variant | Minutes |
|---|--:|
| With the classes that run their cases side by side | 6:24 |
| **Without them: 3,603 tests** | 5:13 |
| The same, with only the first JIT compiler and the parallel collector | 5:27 |

## Starting clusters

A review counted three ways in which Java tests start a cluster. They stay apart:

- System tests use `testkit`'s `Cluster`, which runs `./tenure dev`.
- Torture puts a proxy before each node, and a shim under its disk and clock. `dev` can do neither, so torture lays out its own nodes. It already starts, signals and asks them through `testkit`'s `Program`, `Ports`, `Signals` and `Client`.
- No test of `bench` starts a cluster. Its `DevCluster` is part of the command, and differs on purpose: it warms nodes up, can pin them to cores, and stops them in order.

## Reading a failure

CI keeps only the last 12 KB of its output. At d0b190cc two tests failed, and one assertion's message filled all of that, so we never learnt which the other test was. `./tenure test` now ends with the name of each failed test and the first 200 characters of its message.

## Tests that depended on the machine's speed

To find that other test, we ran the system tests three or four classes at a time on six cores, beside busy loops. Both methods of `BurstTest` had already failed through [a bug](bugs/cold-host-refuses-a-burst.md). Two more tests failed through faults of their own:

| Test | Cause | Change |
|---|---|---|
| `HoldTest`, twice | Its four cases shared a cluster. The first left an effect that crashes its host, held back for a minute. If the other cases took longer, it ran again, as it should, and ended a second node | Each case has a new cluster. No assertion has changed |
| `TypeScriptTutorialTest` | Packing a release took over the 90 s that any program was given. In `ReleaseArchiveTest` it took 86 s, and one of the two may also have to wait for the other's lock | npm and the commands of the tutorials and of the archive's test get five minutes |

## Stages

The server's tests, torture and the system tests ran in a chain, for 25 minutes. They now run side by side from one build (`testing/stages`), and `Tiers` splits the server's tests by the rule that chose the quick ones.

| Layout of 32 cores | Result |
|---|---|
| Fixed parts: 10 to compute, 4 for timed tests, 8 for torture, 10 for system tests | Beside other work, one cluster did not start within 90 s, while other cores idled. Computing alone needs about 9,000 s of CPU |
| **Timed stages have 4, 8 and 16, and the computing ones run everywhere at idle priority** | 15:27 on a nearly quiet machine. Computing took 877 s, torture 801 s, and the check from outside with the system tests 776 s |

That run failed `GrowthTest`. Its cluster had no distances, but had measured 24 ms between two regions at its cold start, and keeps such a figure for good. All the test's counters in region b ended up in a, from where they were called, so they had very probably followed their callers.
A run with a real 12 ms did not repeat it. The test now asks for those homes. The wrong distance itself is an open bug, and may fail other tests.

The next run, of d34b079e on a quiet machine, passed its 6,714 tests in 13:36.
