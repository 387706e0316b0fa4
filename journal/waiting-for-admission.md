# Waiting for admission

[docs/flow.md](../docs/flow.md) has the rules, of which 5 and 6 are the subject here, and [benchmarks-until-0.2.0.md](benchmarks-until-0.2.0.md#overload-beside-0476bc1) has the final figures.

## The problem

[One model of flow](one-model-of-flow.md) had made a failover worse when the survivors were short of cores, and we did not know why.

We gave each region two cores of an 8-core machine, with its edge, host and store as separate processes, and froze region a. Region b then has all of a's clients and objects. At 12,000 requests a second it
used about 3.1 cores during the failover when it was given four, and about 2 afterwards. We read its counters every second, and profiled it.

- **The queue stands at the edge, and from there in the clients.** The host was hardly ever overloaded. The edge's one loop shares the two cores with a dozen other threads, got 0.3 to 0.5 of a core, and needed up to a second for one pass over its sockets.
  An HTTP client has a limited number of connections, so the rest of the backlog is in the generator.
- **Refusals fed on themselves.** Clients retry, so every refused call came back, and the edge was soon refusing 50,000 calls a second while it answered 8,000. A retried write also has an old key, which the host must look up in storage.
- **The last objects were not waiting for their leases.** In one run the claims had ended after 12 s, and the last object was back after 20. A read or a socket had found the new owner, and from then on the object's first write was ordinary work, and was refused with the rest.
- **Compiling and collecting take about a third of the two cores**, because a failover runs code that has not run before.

## Options

Each figure is one run, at 12,000 requests a second unless it says otherwise. Some mixtures of these options are left out; they took 11 to 16 s. The runs were on two machines whose speed varied, so read only the large differences.

| | Last object back, s | Others' p99, s | Retries, thousands |
|---|---|---|---|
| `0476bc1` | 14.2, 16.7, 16.8, 19.1, 19.6 | 10.1, 9.9, 12.1, 13.8, 10.7 | 68 to 95 |
| One model of flow, as it was | 15.9, 16.3, 16.4, 18.1, 18.1 | 18.1, 13.9, 15.9, 15.3, 15.6 | 353 to 482 |
| No admission control at all | 11.9 | 7.9 | 67 |
| One tight limit for the lane, whose places go to recovery first (`83ad846`, less its rule for first writes), at 14,000 | 16.5, 21.8; tighter still, 25.5 and never | 14.1, 19.6; 21.6 and never | 198 to 493 |
| Separate limits, a short wait, newest first | 12.6, 12.8 | 8.3, 14.4 | 91, 169 |
| &emsp;with the optimising compiler at a low priority | 11.6 | 9.1 | 92 |
| Separate limits, a wait of 3 s, oldest first | 10.3, 9.2, 10.2 | 7.4, 9.7, 10.2 | 48 to 72 |
| **The wait depends on how much recovery there is** | 9.2, 9.7, 10.1, 10.7, 11.3, 12.7, 13.1 | 10.4, 10.2, 11.0, 12.2, 11.8, 14.3, 12.6 | 51 to 117 |

So in a failover it is best to let calls wait in order, and to refuse next to none. In a flood that order is the worst: with oldest first, 40% of the capacity went to answers that came after their clients had given up, against 12% with newest first.
We therefore take the newest only while the oldest is overdue, which is known as adaptive LIFO. What remains is to choose when a call is overdue.

A queue's own behaviour cannot tell, because a survivor's queue grows for five seconds, just as a flood's does. But the lane knows who is taking the places. Recovery is finite, so the wait that is allowed rises with its share of them.
This is a judgement about flood or failover, which the model had set out to do without. It is made in one class, `Patience`, from what the lane has admitted, with no flag or timer that a failover must set.

## Rationing refusals

The old rule heard each refused connection again within half a second, however many there were. On a machine that is too small, that took everything: on two cores `flood` had a goodput of 1,200 writes a second at `0476bc1`, and 3,600 with one model of flow.
Refusals now have a fixed budget, so a larger crowd waits longer. The same run gave 8,600, but some refusals took 17 s, which is why a wait now ends after 5 s. That gave 5,900, and 15 s, since a socket is not read while its calls wait. On that rig light clients also fared worse than at `0476bc1`:
2 to 26% of their calls got through, against 75%. We did not find out why. The cluster could not carry even the calm before that flood.

The budget is a trade. On five cores, a lane that could catch up on 250 ms of its budget refused in 0.9 s at the median, and had a goodput of 69% in its one run. With 50 ms the figures are 1.7 s and 71 to 78%. We chose goodput.

## Wrong guesses

- *A lane that is late should take on less.* Not when it is late for want of a core. With a target of 15 ms the limit fell to 300 calls, the edge answered 1,000 to 2,000 a second, and both cores stayed full.
  What a batch, a packet and a compilation cost does not fall with the load. The lane's old target and floor stayed.
- *Longer batches would give the cores back.* A beat of up to 32 ms under strain, begun after one second, showed no gain (11.4 to 16.1 s). With no slower beat at all it was worse (16.2 and 17.1 s). We left it as it was.
- *An object is back once it has taken one write.* For P5 it is. But that write may have been sent before the outage, and the object's next one then waited with the ordinary calls, for up to six seconds more. An edge's first three writes to a new owner now count as recovery.
- *A client that is busy half of the time is heavy.* A crowd that rotates its calls through a pool of connections passed for light, and the really light clients got 25 to 29% of their calls through. A refusal now counts as the second that `Retry-After` asks for, and they get 96%.
- *The sooner a refusal, the better.* With 250 ms, and a budget that could be saved up and spent in a burst, the objects beside a flooded one had a p99 of 35 to 50 ms, against 30 to 33 at `0476bc1`. With 400 ms and nothing saved up, it is 31 to 38.

## A defect that the simulation found

In seed 1207 a frozen edge woke with a flood for one object, and a write behind it failed because its key had expired. An object may have 7.5 s of calls without being overloaded, but an edge sent a call again after 6.5 s unless the *host* reported pressure.
With two attempts out, the edge could no longer replace the key. It now sends nothing again while a host is answering calls that are themselves seconds old. The flaw is older than this change, which only shifted the seeds' draws.
The unit test of that rule had set the host's pressure by hand, so it never met a host that is behind and reports none.

## At full peak, everybody else pays

When a region was lost at 100,000 requests a second on a machine whose cores were full, its objects came back a little sooner than at `0476bc1`, but the other objects' p99 was three to four times as long.
The limits close because the lane is late, and we suspected that too few calls were then in flight. So we built a variant (`680f4ca`) whose limits tolerate as much more delay as `Patience` allows more waiting.

| Each figure is one run, in turns | Limits as they are | Patient limits |
|---|---|---|
| 100,000/s on 24 cores: last object back, s | 15.0, 10.6; 21.1 when it was far behind before the fault | 17.8, 17.3, 15.1 |
| &emsp;other objects' p99, s | 13.0, 11.9; 25.5 | 5.2, 5.5, 3.2 |
| &emsp;goodput in seconds 6 to 10, thousands a second | 58 to 96 | 85 to 111 |
| 12,000/s with two cores for each region, on a quick machine: last object back, s | 6.7, 4.6, 4.8 | 4.7, 4.7, 4.9 |
| The same on a slow machine | 10.5, 11.0 | 22.4, 22.6, with more processor time stolen |

It is a real trade. The limits buy the lost objects a few seconds with about a quarter of the goodput. We kept them, because P5 is a promise and the others' wait is not. Neither variant keeps P5 there, and both use the same cores,
so a call costs more under a tight limit. Finding out why is the next step: a limit that lost no goodput would be better than both.

## What is left

- **P5 is at its limit on this rig, and is broken when the machine is disturbed.** No object is back in the first 2.5 s, and the next three go mostly to reconnecting sockets and compiling. Admission can only choose who waits.
- **The other objects wait about ten seconds at p99**, as they did at `0476bc1`. The survivor has no spare capacity afterwards, so the backlog drains slowly. With no admission control they waited less in the one run that we made.
- **The excess of a failover is not refused quickly.** It waits for up to 4 s, on purpose. A flood of new names earns the same patience.
- **A flood of the whole cluster misses 85%.** A further 11 to 14% of the capacity goes to answers that come too late, probably to retries that had already waited once. Refusals take three times as long as they did.
- **A flooded plain counter still harms its neighbours**, by hundreds of milliseconds. It is so cheap that its flood fills the edges and its host's loop too.
- The code grew. The edge's admission has about 600 lines where it had 260.
