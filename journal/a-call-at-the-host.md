# What a call costs its host

## The problem

The hosts' threads take 39 of the 180 µs of a request in `peak`, where a minimal server needs 4. We wanted to save 16 µs, and most of the garbage.
**The changes that we kept save 11% of the time and 8% of the garbage.** A design that saved about 28% and 33% was built, and reverted.

## How we measured

`HostCosts mix 20000 8000` runs one real loop against a stub of a shard, with a heap of 1 GiB in huge pages and a young collection at least every 2 s. The machine was overloaded, and the same code took 39 to 48 µs at different
times. So the versions in each row ran at once on the same three cores. A figure is the mean of a run's last three rounds of 5 s. None of this was timed in a whole cluster.

The profile of 18c4f418 has no peak. These are its larger parts.

| Work | % of the loop's time |
|---|--:|
| JSON: results and events; arguments; the key's fingerprint | 11; 5; 2 |
| Reading ranges from the cache, and decoding their values | 11 |
| Intake, up to the start of the turn | 12 |
| The first touch of the activation | 6 |
| Sleeping and waking | 9 |
| The copy of [saved state](saved-reads.md), and constructing objects for it | 5 |
| Recent keys | 4 |
| Reading clocks, within all of these | 3 |
| Building the commit and working out its size | 2 |

## What each change gained

The first three rows are one run each, and add one change to the row above. Steps of two or three percent are within the noise.

| Version | µs a call | 18c4f418 beside it | Saving | Garbage, against 11.2 kB |
|---|--:|--:|--:|--:|
| Plain JSON without Jackson (`26e87ad3`) | 38.8 | 46.7 | 17% | 8.2 |
| And packed rows, decoded in place | 30.9 | 38.8 | 20% | 7.8 |
| And a ring of recent keys | 30.1 | 38.6 | 22% | 7.7 |
| And the small changes below | 31.9; 28.6; 28.9 | the three above | 32; 26; 25% | 7.5 |
| **As kept: all of that, but with Jackson** | 40.2; 42.3; 39.0 | 44.6; 47.9; 44.0 | 10; 12; 11% | 10.2 |

- **Packed rows.** A `CachedRange` had an array for each entry. Following a pointer to a cold one costs a wait for memory, and after each collection ZGC's slow path too. Now a range's rows share one array, to which they are only appended,
  so copies of the range and values that were read can share it. Beside the first row's version, this alone saved 14% in one further run. The price is a quarter of spare room: an object of the mix takes 4,283 bytes instead of 4,119.
- **Recent keys** were a `LinkedHashMap`, and forgetting one read four objects that had gone cold. In a ring, hash chains simply end at a forgotten number.
- **Small changes.** A method's times reach the shared meters once a tick. Small saved state is copied afresh once all is saved, instead of having each commit applied again. A call reads fewer clocks. The prefetcher
  still read an activation's neighbours in a list that calls no longer reorder.
- **With Jackson,** arguments are parsed where they lie, and strings and whole numbers come straight from the parser. We did not time that alone.

One hot counter at 60,000 writes a second took 7.8 to 8.9 µs a write, against 8.3 to 10.2 before, in one run in which both versions refused some calls.

## The design that we reverted

`26e87ad3` has a reader for well-formed arguments of simple types, and a writer for strings, numbers, `Json`, records without annotations and the JDK's collections. Either gave up at anything unusual, and Jackson then started again.
A test compared them with Jackson on random input. It found no difference, but did find that a huge exponent in an integer argument failed the object instead of the request, which is fixed.

It was the largest gain, since Jackson is set up three or four times for a write. But it was a second implementation of JSON, and of a fingerprint that is stored for good. Every later rule about values would have had to be
kept twice, and a difference would be a wrong answer. We judged that too dear for about 4% of a request's whole cost.

## What we did not do

- **A flat encoding of the commit.** Building it is 2% of the host's time. The leader checks each write before it logs a batch, and would then have to parse what it now gets as objects.
- **One parse for the arguments and the fingerprint.** Jackson's readers skip and buffer tokens, so the hash would have to follow them all. It could save 2%.
- **Huge pages for compiled code** made no difference to this loop alone: 42.8 µs beside 43.4, in one run.

A call to one hot counter takes a fifth of the time of a call in the mix, and a quarter of that of a call to one of 100,000 counters at a low rate. So most of what is left is probably the cost of running much code, a few calls at a time, on a core that has just woken.

## Memory for a counter

These are live bytes for each of 100,000 counters, from `HostCosts counters 100000 4000`. The 656 bytes in BENCHMARKS.md were measured in a cluster.

| 0af4bc01 | 18c4f418 | With packed rows and the hooks for other languages | Now |
|--:|--:|--:|--:|
| 649 | 692 | 725 | 647 |

Each feature had added a pointer that is null in nearly all objects, and under ZGC a pointer takes eight bytes. Subscribers, presence, the outbox and transactions now lie in `Attachments`, of which plain objects share an empty one.

## `getAll` of absent keys

Each absent key took a scan at the store, and a range of its own in the host's cache. Now the answer for an absent key reaches up to the next entry. In `ColdTurnTest`, 20,000 absent keys in one gap take at most three loads,
where each load used to cover 1,024. We did not time it, nor try [the outbox's use of it](alarms.md) again.
