# What a call waits for at its host

## The problem

In a profile of `peak` at 3b49e20f, a request took 95 µs and left 9.8 kB of garbage. The host's bookkeeping, the turn and the encoding of its commit had about 18 µs and 5.3 kB of that. The goal was 9 µs and 2 kB.

**Both are missed.** In `peak` the garbage fell to 4.7 kB. The time fell by a tenth at most, and in some comparisons not at all.

## Where the time goes

The machine has no counters of cache misses, and other work shared it. So these are times of one host's loop against a stub of its shard, at 3b49e20f.

| Load | µs a call |
|---|--:|
| 2,000 counters, with calls made on the loop's own thread and no pause | 3.7 |
| The same with 100,000 counters | 5.2 |
| The same with the mix of `peak`, on 30,000 objects | 10.1 |
| The mix from another thread, with 20 calls each millisecond | 14 to 18 |
| The same with 5 calls each millisecond | 26 to 29 |

- **The mix misses the goal even where nothing else disturbs the loop.** A call to a chat or a board takes about 15 µs there. A history turns twenty stored rows into JSON, where the prototype stores JSON and copies it.
- **The machine behaves as if it had no third-level cache.** A chase of pointers took 11 to 15 ns a step in 1 MB, 160 to 176 ns in 8 MB, and 200 to 400 ns in 256 MB.
- **The code is large.** Samples of the loop fell into 776 compiled methods and 3,689 cache lines, which is a quarter of the second-level cache. The 300 commonest places had half of the samples, and none had over 2.6%.
- **A pass has a fixed cost** of about 90 µs, going by the last two rows.

## What each change gained

Versions ran in turns of 0.1 s on the same cores, mostly in one JVM. Identical versions differed by up to 4%, so no smaller difference means anything. Bytes vary by about 100 with what the compiler inlines.

| Change | Time | Garbage, B |
|---|---|--:|
| A runner and its run serve the next object (`Runners`) | none measured | −390 |
| A thread keeps Jackson's context for the next result | none measured | −100 |
| A parser learns the names of members | none measured | within the noise |
| The fingerprint hashes the bytes where they lie (`JsonHash`) | none measured in the mix. Its share of `peak`'s profile went from 0.44 to 0.34 µs | within the noise |
| The calls of all senders in one delivery are taken together (`Arrivals`), as eight instead of two | 3 to 5% with 100,000 or more counters; none measured in the mix | none |
| A log's full range stays where it is, and the next starts empty | not timed alone | −130 in `peak` |
| The idle sweep passes over parts in which nothing can be due | not timed alone. It had been 0.3 µs | |
| The prefetcher also fetches arguments and a range's last row, and serves a single call | none measured | none |
| **All of them** | **0.90 to 0.96 without pauses; 0.93 to 1.02 with them** | **−750** |

An active counter takes 680 B, beside 679. One hot counter at 60,000 writes a second took 4.6 to 4.9 µs a write, beside 5.0 to 5.2.
A log whose cache has been trimmed now needs a load a little more often, since its last range may be short: 4 times in 400,000 calls of the mix, where it had been none.

`JsonHash` is a second reader of JSON, which [an earlier attempt](a-call-at-the-host.md) had rejected. But it replaces the walk over Jackson's tokens, and decides nothing about which arguments are taken. `JsonHashTest` compares the two on damaged input too.

## What failed

| Tried | Result |
|---|---|
| 200 calls in a pass instead of 20; sorting them by method; both | 0.92; 0.99; 0.86 of the time. So running turns stage by stage was not built |
| The JVM prefetches further ahead of its allocations, in two ways | 0.99 and 1.03 |
| Huge pages for compiled code; the JVM's usual inlining | 1.04; 1.05 |
| Skipping the check of an activation's type while the code's version stays the same | Types can be replaced within a version. `LifeCycleTest` found that, and it was taken back |
| Gathering calls by a further task of the loop | It changed the order of tasks everywhere. The mailbox now marks the end of a delivery instead |

## What stands in the way

| Garbage that is left in `peak` | B | What would remove it |
|---|--:|---|
| Results and events | 1,200 | The edge would have to give each buffer back. A mistake would show one caller's bytes to another, for an estimated 0.2 µs |
| Rows that move in the cache | 380 | More heap for every room |
| The batch | 290 | A pool that the links and the log know of |
| The request and its reply | 600 | Records in a reused buffer, at the edge too |
| About fifty kinds of small object | 2,200 | None has over 100 B. Reusing a `Turn` would save 200, but code that had outlived its turn could then write to another object |

Three things would gain more time, and none was built. Storing rows as JSON would gain an estimated 1 µs, and [cannot hold most Java values](unread-rows.md). Reading and writing plain values without Jackson once gained 17%, and is a second set of rules.
Merging an object's seven records into one would save two or three waits for memory, an estimated 0.4 µs. Even all three would not reach 9 µs.

## Calls between objects

An atomic call takes four commits: the callee's promise, the root's decision, the callee's step, and the deletion of the decision. Its code has lost a second encoding of the arguments and some streams over empty lists, which were together about 3% of a profile.

`5ad0f8647` lets the root's next decision delete the row, so a busy root takes three commits. These are single runs of `bench/kinds` on five cores, one after another, and another process disturbed the first.

| | Calls a second | µs of CPU |
|---|--:|--:|
| `02eea3b8` | 17,000 | 261 |
| Without that change | 15,400 | 288 |
| With it | 19,100 | 221 |

**It is reverted.** With it, a calm seed of the bank storm met [the open bug in which a call times out](bugs/call-between-busy-objects-times-out.md): seed 180 in one form, and 105 in another. About one calm seed in a hundred does so anyway, and the storm has forty.
We did not learn whether the change makes that more likely. So calls are no faster than before, as far as we can show.

A value of 256 kB spends about a seventh of its CPU in the host. The largest part of that is the fingerprint, whose stored hash takes four cycles for each character. Nothing was changed for it.
