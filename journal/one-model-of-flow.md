# One model of flow

[docs/flow.md](../docs/flow.md) says what was built. This page says why, and what we measured.

Edges now let the excess [wait for admission](waiting-for-admission.md), which replaced the rests that are described here, and explains the bad result for survivors that are short of cores.

## The problem

Five classes each guessed whether a long queue was a flood or a failover: a catch-up of ten seconds, a leeway of thirty, a flag on each call, and two excuses for an object's pace.
Each had been added for one failing seed or one bad run. The simulation's seed 6762 still failed. There, faults left 600 calls for an object that serves 90 a second, and 420 of them were refused, though the load was light.

All the guesses judged a queue by its length or its delay. By those a failover and a flood do look alike. They differ in what happens next: one queue shrinks, and the other does not.

A host also did not know when an edge had given up on a call, so it ran calls for which nobody was waiting.

## Options

We built only the last of these. The others were ruled out on paper, and have no figures.

| | Why not |
|---|---|
| CoDel, which refuses once the delay has stood above a target | The delay of a failover's backlog stands too. This is the rule that we had, and it needs the excuses |
| An allowance that shrinks with the queue's age | [It had failed before](overload.md#wrong-guesses) for slow objects |
| A class that exempts what a failover held up, and nothing else | An edge cannot mark calls that waited in a cut link, or in its own kernel while it was frozen |
| Hosts announce a share of calls to admit, as in WeChat's DAGOR | A share is wrong as soon as the offered load changes, and clients that retry change it at once. A limit on open calls corrects itself |
| **Judge whether the queue drains, with a cumulative sum** | built |

The edge had two controllers, tokens for objects and hosts and a window for the lane. Tokens had swung for the lane, so the window now serves all three. That also removed the refunds, the write-offs
and the trickle, since a call that ends in any way gives its place back. The table of equal shares went too: whether a client has lately been refused tells light ones from heavy ones about as well.

## What we measured

All runs shared a machine of 32 cores whose load was between 40 and 115, and the pinned cores were not ours alone. Old (`0476bc1`) and new ran in turn, and each figure is one run. **Read only large differences.**
Goodput is against a given capacity, which is lower than the true one, so it compares the two sides and nothing else.

| | | Old | New |
|---|---|---|---|
| `flood`, 3 cores, 125,000 writes/s offered | goodput, writes/s | 30,700; 33,200 | 39,800; 40,800 |
| | refusals' p99, s | 1.6; 1.8 | 1.4; 1.4 |
| | light clients served over HTTP, % | 88; 88 | 77; 88 |
| `hot-counter-flood`, 4 cores, 200,000 offered | goodput, writes/s | 92,600 | 88,600 |
| | p99 of objects on other hosts, ms | 741 | 545 |
| `hot-flood`, 4 cores, 4,600 offered | goodput, writes/s | 818 | 811 |
| | p99 of other objects on its host, ms | 103 | 197 |
| | and on other hosts, ms | 194 | 175 |
| A region lost at a tenth of `peak`, 3 cores | last object back, s | 7.9; 8.4 | 7.3; 8.5 |
| | others' p99, ms | 453; 372 | 295; 398 |

No request failed in those runs. The `flood` and the lost region were measured at `5044f58`, and the hot objects after the last two corrections below.

### Survivors that are short of cores come out worse

These runs of `bench peak-region-loss --scale 0.14` had quiet machines of eight cores to themselves, and are the ones to trust. "Before" already has leases by share, and differs from "after" only by this change.
Each cell gives the time until the last object was back, and the p99 of warm writes to the other objects. No call failed.

| | `0476bc1` | Before | After |
|---|---|---|---|
| A machine with room | 5.8 s, 385 ms | 5.2 s, 368 ms | 4.6 s, 211 ms |
| A slower one, whose survivors are short of cores | 12.8 s, 5.7 s | 11.2 s, 5.5 s | **12.2 s, 9.3 s** |
| Another such | 12.8 s, 5.0 s | 10.0 s, 4.9 s | **12.0 s, 8.8 s** |
| The first machine again | 5.9 s, 311 ms | 4.8 s, 211 ms | 5.1 s, 283 ms |
| The second again | 11.6 s, 6.3 s | 11.9 s, 5.6 s | **12.7 s, 9.0 s** |
| The third again | 12.2 s, 4.5 s | 9.6 s, 4.9 s | **10.6 s, 7.2 s** |

So the change misses its own condition, that a region's loss comes out no worse, and P5 is still broken there. We have not confirmed the cause. Most likely the survivors' queues really do not drain for some seconds, so they count as overloaded and are cut to
their targets. The backlog then waits at the clients, which back off, and the busiest sockets are refused again and again. The old leeway kept it in a queue of four seconds, in order.

We then tried a detector that lets a slowly growing queue reach 2.5 s (`6964994`, in the history but not adopted). In turns with `6c95984` on the two slower machines, the last object was back after
11.9, 12.2, 11.9 and 12.9 s, against 6.1, 9.2, 12.9 and 10.8 s. The other objects' p99 was 5.9, 7.1, 4.7 and 5.9 s, against 3.0, 4.1, 7.8 and 10.2 s. That is no gain, and it shows how widely runs scatter so near to capacity.

Two pairs of runs on two cores of the shared machine had pointed the other way: the last object was back after 13.6 and 10.4 s, against 22.1 and 18.6 s for `0476bc1`. But three of those four were already refusing calls in their warm-up, so they mostly measured the neighbours.

## Wrong guesses

- *A lane that is late has taken on too much.* In the first `flood` (`8c3a4ab`), goodput was 36,400 against the old 38,000, and then 23,000. The lanes had only a few hundred calls open, and were late because of the refusals, which a lower limit cannot cure.
  A lane now keeps at least 1,000 calls open. A surge is also noticed by its size, and no longer only after 400 ms.
- *A detector needs no help from the hard limit.* A plain counter serves 100,000 calls a second, so its queue reached the limit of 20,000 before the delay had passed the target for long. Each overflow ended a room's subscription and emptied the queue, and the evidence with it.
  Goodput was 64,000 against 93,000, and light sockets got half of their calls through. The limit is now five times the target, and a surge ends a sample early.
- *The time left is all that a deadline needs.* The simulation cut a link for 18 s with a flood inside it. When the link came back, the host got 1,200 dead calls that each claimed to have 9.5 s, and a live call expired behind them.
  A call now carries a reading of its edge's clock, which the host compares only with later readings from that edge.
- *An edge's address names its clock.* After an edge restarted, a straggling call of its earlier process brought a reading from another clock, and live calls expired on arrival, in about ten seeds of 24,000. Each clock now has an id.
  We first blamed an estimate of the mailbox's delay that the host subtracted from each call's time, and took it out. The failing seeds then passed, but only because other changes had shifted their draws.
- *A queue that drains needs no refusals.* A frozen edge woke with twelve seconds of a flood for one object, and a write behind it timed out (seed 9861). An object with more work than a deadline allows is now overloaded however it drains.

## How seed 6762 got past the tests

The ordinary run has 3,000 seeds, and the unit tests of an object's pace were each written after a seed had failed, with that seed's timings. None asked the general question. `CallQueueTest` now leaves seven seconds of calls
under a light load with a hundred different draws, and `OverloadDetectorTest` does the same for a host. They do not depend on the simulation's draws, which every change shifts.

## Size

Admission, with its detectors and limits, had 1,046 lines at the start and 1,201 after [bytes were bounded](bytes-per-process.md). It now has 1,136, deadlines included. So it has fewer rules, but it is hardly smaller. The batching clocks were left as they are:
they are tuned for the hot path, and a shared machine could not show that a single clock costs nothing.

## What is left

- **Refusals are not free.** A crowd that retries at once takes about a core, and makes a lane late by its whole target of 100 ms. So objects beside a flooded counter still wait far more than 25 ms, and we have not shown a goodput of 85% of the true capacity.
  Longer rests or a lower target are the things to try, on a quiet machine.
- **Refusals fall on the busiest connections first.** That is fair among connections, and not even among calls.
- **Calls to objects with no known owner are held back only by the lane, and by a host that is 1.5 s behind.** A flood of new names therefore pushes back the ordinary calls of its hosts.
- A host has no such rule for a single huge burst that is spread over many objects. Its tail is dropped at the deadline.
- An edge still sends a call again after 6.5 s, unless its host is overloaded. A client cannot set a deadline of its own.
