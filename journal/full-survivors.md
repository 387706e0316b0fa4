# Full survivors

The leeway and the catch-up that are described here were later replaced by [one model of flow](one-model-of-flow.md).

## The problem

On [real machines](many-machines.md#when-the-survivors-are-full) a host that took over its neighbour's objects with no time to spare lost up to 4% of all calls.

We made it small. Region a has two nodes that are host and store, each pinned to one core and about 55% busy, and four edges. `bench peak` sends 13,000 requests a second
to 36,000 objects, with `popularity.offset=4` so that a few are hot. One node is frozen, and for 16 s another process takes 40% of the survivor's core. We read the counters every second.

## What fed on itself

- **The queue was where no limit saw it.** Calls waited for seconds in the host's mailbox, while it held only 2,000 and so refused none. The measure of that wait stopped at 2 s.
  A lane with under 2,500 calls open ignored its hosts' pressure altogether, and in a large cluster that is nearly every lane.
- **Larger lanes went to the other extreme.** Before the catch-up and ten seconds into it, they held the host to a flood's aim of 50 ms. The whole backlog went back to the clients,
  who sent it again 50,000 times a second. Refusals fall on the busiest sockets, so their calls ran out of time while others' were served.
- **The busiest objects starved.** An object had one turn in each round of the loop, and a full host's round takes in 256 calls. So it looked slow, was refused, and lost its subscriptions.
  Calls that come again have old keys, which must be looked up: 3,000 a second.
- **Standbys handed objects back to the full host**, 5,000 a second, five seconds after they had taken them.
- From the code, and not seen in the small runs: a call that has waited 6.5 s is sent again, and takes its room's other calls with it.

No tenancy was lost by the survivor, and the profile of its loop was flat. The generator is a sensible client: it honours `Retry-After`, and on sockets, which have none, backs off with jitter. We left it alone.

## What changed

| | |
|---|---|
| **A leeway of four seconds** | In a burst, while a host is silent, and for 30 s after a failover, a lane lets a host's queue grow to 4 s, and then holds it there. Calls that bring an object back have no hint, and are not held |
| **Slices** | An object runs its quick turns in a row for up to 250 µs |
| **No objects for a full host** | Its batches say so, and the shard does not call it steady for the next 3 s |
| **No resends to a host that is behind** | as long as it is answering other calls |

Runs fall into two kinds by chance. If the survivor finds its shard unreachable during the election, standbys take most of the objects. If not, it gets all of them, and is offered 1.3 to 2 times what it can serve.

| Each row is one run | Standbys helped | Success, % | Retries | Others' p99, s | Last object back, s |
|---|---|--:|--:|--:|--:|
| Before (`8753340`) | yes | 99.991 | 306,000 | 7.3 | 5.4 |
| | no | 96.3 | 704,000 | never | 6.1 |
| All but the rule for full hosts | yes | 100 | 3,000 | 9.3 | 8.6 |
| | no | 100 | 10,000 | 9.7 | 5.6 |
| **All** (`359285d`) | yes | 100 | 3,000 | 0.9 | 5.7 |
| | yes | 100 | 3,400 | 0.9 | 6.3 |
| | no | 99.56 | 210,000 | 13.0 | 6.4 |
| Before, at 15,000 a second and 45% taken | yes | 93.5 | 1,031,000 | never | 5.6 |
| **All**, likewise | yes | 100 | 4,700 | 2.0 | 5.6 |

The last object is back no sooner. In the run with 99.56%, refusals ended 5 s after the core was free again; before, they had not ended after 11 s.
We did not measure slices and leeway apart. The first three runs after the change were of a draft that gave a mere burst only 1 s.

Two more runs at `d906579`, with the later work on failover, had no failure either. Standbys helped in both; others' p99 was 3.8 and 1.4 s, and the last object was back after 7.8 and 6.0.

Floods are much as they were. These have a given capacity and last 20 or 25 s, and `flood` ran twice on each side:

| | Goodput before, writes/s | After | Longest refusal before, s | After |
|---|--:|--:|--:|--:|
| `flood` | 84,700; 71,400 | 83,700; 79,000 | 1.3; 1.8 | 1.2; 1.2 |
| `hot-flood` | 896 | 923 | 0.5 | 0.6 |
| `hot-counter-flood` | 110,000 | 102,000 | 0.7 | 0.6 |

In the last, other objects' p99 rose from 173 and 332 ms to 391 and 449. In `flood` the p99 of the first calm seconds was 204 and 594 ms, against 83 and 59. We did not find out whether either is more than noise.

## Wrong guesses

- *Refusing sooner brings the lost objects back first.* At 18,000 requests a second, one run each, a leeway of 1 s had the last back after 13.7 s and 94.1% success, and 2.5 s had 14.8 s and 96.8%.
  Standbys helped only in the second, and probes were short of connections in both. But the first had three times the retries, and a queue serves the oldest call first, which refusals do not.
- *Objects are better off at home, since each stray costs its rightful host a claim and a redirect for every edge.* That cost is there, about 1,200 a second, but far smaller than serving them.

## What is left

- **A host that is full cannot pass objects on.** Whether the standbys help is luck, and matters more than anything here.
- **An object's pace still has its two excuses**, in `Backlog` and `CallQueue`. Judging it by its own turns alone would miss sixty slow objects on one loop, or one that waits for
  its shard: their calls would time out with nobody refusing. With slices, the survivor refused calls in one of the six runs above, and before in all three.
- A host does not know that an edge has given up on a call. The leeway only makes that rare.
- Only the mailbox is bounded at 4 s. A shard that is behind raises the same pressure, but too little to reach the leeway.
