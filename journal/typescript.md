# Objects in TypeScript

## The problem

Scripts had to get every promise that Java objects have, with ordinary npm packages, at no more than twice the CPU. No script may end the JVM, and a loop may hold up only its own object.

All figures here are single runs on three cores of a shared virtual machine, whose load average was 45 to 110. Java's counter costs 56 µs a write on a quiet machine, and cost 156 µs here.

## Which engine

| | V8 in the JVM, through Javet 6.0.5 (commit 87dad856) | Node 20 in a process of its own |
|---|---|---|
| A counter's call | 3 to 4 µs, without any state | 33 to 43 µs, with the host's cells. Less in batches |
| An endless loop, deep recursion | stopped | stopped |
| Arrays without end | stopped at 670 MB | stopped |
| Typed arrays | not counted: it took all 3 GB that the script asked for | stopped at 1 GiB |
| `'x'.repeat(2e8).split('')` | **ended the JVM** | ended one worker, and earned a strike |
| `fetch`, `URL`, `TextEncoder`, `require` | missing | there |

The embedded engine is ten times cheaper to call, and fails two requirements. An earlier spike found that a GraalJS isolate survives every overrun, but it paused for 1.2 s with 40,000 objects, and has none of Node's modules.

## A process for a turn, and not for an object

If objects lived in workers, a loop would hold up all of that worker's objects, and they would have to be rebuilt elsewhere. So a worker holds nothing but a cache of instances, and a turn takes any free one from a pool.
Stopping a turn is killing a process. `Instance.run` stays synchronous, and the watchdog, strikes, misses, calls and SQL are those of Java. An idle object takes 1.6 KB of the JVM's heap, with its edge's and its store's part, and nothing measurable in Node.

The worker blocks on its pipe for each answer. So the API needs no promises, and there is no `await` to forget before a write.

Three bystanders called one host every 20 ms while other objects misbehaved:

| Beside | Their longest wait |
|---|--:|
| nothing | 34 and 42 ms |
| one loop, promise chain, regular expression or memory hog (eight runs) | 27 to 77 ms |
| eight loops at once | 2,114 ms, and one call was refused |
| the same, once a method with a slow turn had to leave the last idle worker to others | 359 ms |

## What a trip costs

The first version (commit b857b9d2) made one trip for each turn. Small cells travel with the call, and writes with the result, so a counter needs no more. A spike had put that at 80 µs. It was much worse, in two ways.

**On idle cores** a turn took 216 to 302 µs, of which 150 to 209 µs were CPU. The kernel woke each side on another core, which is dear in a virtual machine. Keeping both on one core (commit 7c10c7f7) gave 33 to 43 µs.
In a ping-pong of two C programs beside twelve busy ones, one core alone made it no better: 5,100 trips a second against 6,400. Short time slices for the worker gave 10,700, and one core with short slices on both sides 17,800. Only the worker's slices are shortened.

**On full cores** each trip waited for a core: 2.3 ms on average, by the worker's `schedstat`. The loop made a few hundred turns a second, so nothing got warm, and `bench/peers` gave up waiting for its first writes. Sharing a core did not mend that.

| Writes a second, 50 s after a cold start | |
|---|--:|
| Java, 256 clients | 3,460 |
| a trip for each turn, on one core, 256 clients | 410 |
| batches, 768 clients | 1,503, and about 9,000 once warm |

## Batches

Asynchronous turns were rejected on paper. They would change the turn's driver, and one busy object would still make a trip for each call.

Instead, a turn that goes to a worker takes along the calls that wait behind it, and the next calls of the loop's other objects. Each such run starts from a guess of the object's small cells, its logs' sizes and its last event.
When a call's own turn comes, it compares the guess with its state, and replays the run's writes if they agree. Otherwise it runs the code again, which a turn may always do. A call joins a batch only under a valid lease.
Batches held about 20 calls. They help only a method that is synchronous, reads nothing else, and whose class has no plain fields. A read of a map and a SQL statement still cost a trip each, and were not timed.

| `bench/peers`, 130 s of warm-up for Tenure, 20 s measured | Zipf: writes a second | µs each | One name: writes a second | µs each |
|---|--:|--:|--:|--:|
| TypeScript | 9,810 | 245 | 18,696 | 102 |
| Java | 13,791 | 156 | 16,058 | 121 |
| workerd | 1,561 | 1,105 | 794 | 800 |

The client shared one of the three cores. That TypeScript wins on one name shows how noisy these runs are. So the limit of twice Java's CPU is met, and the aim of 1.3 is not shown.
Node's own part was 26 to 42 µs a write. In its Zipf run, warm-up included, 9,116 writes of the TypeScript cluster were refused or failed, and none of the Java one's.

[The later runs on quiet cores](../docs/typescript.md#speed), of 1a940890, gave 1.04, 2.21 and 1.52 times Java's CPU, and 1.7 by the medians. So one pair was over the limit; its machine waited 7 s for its host's cores.
With one name, TypeScript took 84, 103 and 67 µs, and Java 64, 66 and 49. Two of the three Zipf runs again had failed writes. The client does not record their codes. In a further run that printed them, all 395 were `overloaded` and not applied, because their method had too many calls waiting.

**Shared threads broke most of this for a while.** The next calls of a loop's objects were kept by thread, and a loop now changes its thread between taking a call and running it. With 340 objects that each had one call waiting, a write made 0.17 trips.
They are now kept by loop, and it makes 0.022. Without the compilers, a write went from 95 to 83 µs, and Node's part from 17 to 12. That is one run each, on three busy cores.

## Checked arguments

Schemas written by hand, as with Zod, would repeat each type. The build reads the types with the compiler instead, which also tells it which methods are private. At run time that is not known.
The package uses TypeScript 6, whose compiler is a JavaScript library. The same schemas go into the OpenAPI document.

## Effects

Most effects wait for the network, and a process for each would take 60 MB. So they share one, which tells the host whose code it is about to run. If it blocks or dies, the host knows whom to blame, and starts the others again elsewhere.
The price is that a bystander's effect may run twice, which its key is there for.
