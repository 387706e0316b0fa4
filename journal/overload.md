# Overload

This is the first design. [One model of flow](one-model-of-flow.md) replaced its throttles, its window and its rules for bursts and failovers.

## The problem

With only a cap of 20,000 waiting calls, an object that takes 1 ms a call was offered five times its capacity for
8 s. Goodput was 32%, nobody got a 429, and 13,856 calls timed out with their outcome unknown. The object was
busy the whole time, with calls whose clients had left.

## Who refuses

| | |
|---|---|
| The host, when a queue is long | Each refusal still crosses the network and the host's loop. And refusing a socket's call has to end its room's subscription, or a later call could overtake it |
| The edge, for a while after each refusal | A far edge floods for a whole round trip each time that it reopens |
| **The edge, clocked by the answers** | built |

Every reply carries *pressure*: the delay of a standing queue, as a percentage of its aim. There is one for the object
(aim 200 ms) and one for the host (its mailbox, 50 ms; its shards' extra commit time, 200 ms).
While there is pressure, an answer earns the edge between 0.1 and 1.3 new calls, and exactly one when the queue is at its
aim. So nobody needs to know the capacity, the distance or the number of edges. The host still refuses what piled up before
that took hold, newest first: calls that came in the last 400 ms, and older ones only if their whole wait would pass 3 s.

A queue counts only once it has stood for 200 or 400 ms. A failover or a pause makes a long queue too, and the simulation
demands that no light load is ever refused for one.

**A burst is no flood.** An object allows 2,500 waiting calls, or 2.5 s of its work if that is less. For the first 1.5 s only the
count applies, since cold code is no guide to its pace. A lane refuses nothing of its own accord with under 2,500 calls open.

**Nor is what a failover held up**: see [catching up](failover-time.md#at-full-size). Both now end where a host is [four seconds behind](full-survivors.md).

**Fair shares.** A host has at most one turn of each object in its queue, so objects take turns. Within a throttle, a connection
that stays under an equal share may borrow against answers to come. That is fairness among *connections*, since clients
have no identity yet: beside 3,300 hogs' connections, a socket that asks for 20 calls a second is not light, and got 10% of them.

**A room's pace.** Writers may be at other edges than the listeners. So a lane that a big room is swamping asks the owner for
fewer events a second, and the queue then forms at the object, where it is dealt with like any other.

**Renewals.** Raft's messages, batches and their answers have a queue of their own in every link and mailbox. No flood changed an epoch.

## When it is the edge that is full

A call that lies in the kernel's buffer can be neither seen nor refused. So a flooded lane must keep up with its reading, and a
refusal must cost next to nothing. `flood` has 204,000 calls out at once, and each is sent again as soon as it is refused.

- **A window.** When the lane has lagged by 100 ms for 400 ms (at once, with 10,000 calls open), it bounds its open calls. The
  bound at most doubles or halves in a second, by the lag, and goes a second after the last refusal.
- **Rests.** Refused connections take turns to be heard again, 1 ms apart and within half a second. An HTTP connection waits for its
  next refusal. A socket is not read meanwhile, and all that has gathered is then refused with one read and one write, unparsed.

### How we got there

Rented machines whose speed varies twofold, mostly one run each of 25 or 30 s, while the rest of the server was getting faster too.
Read only the large differences. Goodput is against each run's own capacity, which short ramps found too low.

| Step | Servers' cores | Capacity | Goodput | Late | Longest refusal |
|---|---|---|---|---|---|
| Before (`b5cadc4`) | 2; 3 | 23,000; 10,200 | 40%; 43% | 26%; 42% | 27.8 s; 17.7 s |
| Flush for as long as the loop read; rest sockets | 2 | 13,000 | 42% | 5% | 3.4 s |
| The same, on a cheaper server | 3 | 40,800 | 54% | 9% | 4.3 s |
| &emsp;with the heap touched in advance | 3 | 34,300; 45,200 | 73%; 61% | 6%; 13% | 1.8 s; 2.2 s |
| A window, not tokens; refuse unparsed (`04774c0`) | 2; 3 | 20,600; 24,700 | 101%; 107% | 2%; 2% | 2.5 s; 2.7 s |
| No spurt of the heap; rests from the last refusal (`1e1d461`) | 4 | 43,200; 47,400 | 95%; 89% | 6%; 9% | 1.3 s; 3.0 s |

- **The longest waits were for writing, not reading.** The flusher wrote to 128 sockets and then let the loop make a whole pass. With
  a thousand busy sockets and slow passes it never caught up. It now gets as much time as the rest of the loop took.
- **Then came spells of 3 to 10 s** in which a refusal cost three times as much. We blamed deoptimisation, but
  `-XX:PerMethodTrapLimit=0` cured nothing. A profile showed the edge thread committing memory: the flood's garbage made the heap grow
  by gigabytes, and a page that was never touched is dear on a virtual machine. The heap now makes no spurt while calls are refused.
- **Tokens swung.** A lane's lag jumps tenfold from one pass to the next, and with a throttle like an object's its open calls went from
  100 to 10,000 and back. A throttle that had worked also expired, and let the whole flood in again.
- **A delayed refusal for each call** of a socket (until `04774c0`) cost a timer and a write each.

What made little difference, switched every 10 s within one flood on 4 cores (two spells each):

| Lane's aim | Longest rest | Goodput, writes/s | Longest refusal |
|---|---|---|---|
| **100 ms** | **500 ms** | 50,500; 61,700 | 1.0 s; 1.2 s |
| 50 ms | 500 ms | 53,000; 57,900 | 0.9 s; 1.1 s |
| 50 ms | 350 ms | 54,900; 53,800 | 1.5 s; 1.1 s |

Nor did a niceness of -5 for the edge threads, which would need privileges anyway. Rests of 700 ms doubled the late answers. With
rests of 400 ms on two cores, refusals alone kept the lanes behind, the window closed, and goodput was 43%.

**What is left.** This crowd's refusals take about one core, whatever the cluster's size: 350,000 a second, and half of the cost is
system calls. Hearing it less often would break the limit of a second, and more often would take more of the CPU. So on four cores goodput is
68 to 106%, and about one refusal in a hundred takes over a second. With only the 12,000 HTTP connections, on two cores, goodput was 91%
and the longest refusal 983 ms. The first two seconds are often the worst: what was admitted before the flood was known for one
competes with the edge. Deciding sooner would refuse calls after every pause at `peak`, so we did not.

**Is capacity flattered by shedding early?** With the limits of lanes and hosts lifted, two machines' best steps were 88,100 and
66,800 writes/s, and most of their saturated steps 45,000 to 72,000, with a p99 of over a second. With the limits, in later runs, they found
53,400 to 68,600 and 59,800 to 69,800. So on the first it may be, by 20 to 40%, though one machine varies nearly as much from run to run.

**A plain hot counter** is so cheap that five times its capacity floods the edges too, and other objects wait with it. Just above its
capacity, one step of a ramp on four cores fell to a quarter of it. We did not find out why.

### Earlier figures

Three runs of a minute each. `000b76d` had no admission control; its third run did not finish.

| | Cores | Capacity | Goodput, % | Late, % | Longest refusal, s |
|---|---|---|---|---|---|
| `flood`, `000b76d` | 3 | 34,800, 32,600 | 12, 8, with 16 epoch changes | | |
| `flood`, `44ac51b`, which refused ordinary bursts | 3 | 17,000, 23,300, 21,200 | 47, 66, 75 | 12, 10, 14 | 4.9, 4.1, 4.6 |
| `flood`, `07dba74` | 4 | 21,200, 21,600, 28,500 | 99, 74, 69 | 46, 36, 34 | 7.1, 16.5, 10.8 |
| `hot-flood`, `44ac51b` | 10 | 922, 915, 917 | 101, 104, 103 | 0 | 0.6 |
| `hot-flood`, `07dba74` | 8, shared | 940, 946, 940 | 94, 96, 98 | 2, 2, 3 | 1.1, 0.8, 0.9 |

In the last, other objects' p99 was 17 to 85 ms above the floor. Before rests, holding each refusal back for 500 ms beat 250 ms, and none.

## On the new data path

This is `flood` at five times its capacity for 25 s, with three nodes on three cores of a busy machine. Each column is one run. The ramps' capacities scatter, so compare the writes a second.

| A lane's ration of refused calls, a second | 200,000, as it is | The same | 25,000 |
|---|--:|--:|--:|
| Capacity, writes/s | 88,800 | 78,500 | 55,800 |
| Goodput, writes/s | 49,000 | 42,400 | 56,900 |
| &emsp;% of that capacity | 55 | 54 | 102 |
| Refusals a second | 230,000 | 227,000 | 62,000 |
| A refusal's wait, p50 and longest, s | 0.7; 2.9 | 0.8; 2.4 | 2.6; 5.9 |
| Bystanders' writes that succeeded, % | 98 | 98 | 94 |
| Normal again after, s | 5 | 4 | 3 |

**That missed the target of 85%, because refusals took about a third of the cores.** By the missing goodput, each costs about 4.5 µs. Another tenth of the capacity goes to retries whose clients have given up, which an edge cannot know, since each has a new key.

A smaller ration buys goodput with slow refusals and worse luck for bystanders, and is 64 to 73% of the other runs' capacities. Twice the capacity was not run.

## No overdue call runs

In a profile of that flood, refusals and the reads of their retries took about half of the serving threads. A refused HTTP call cost 25 to 40 µs, mostly in the kernel, and a socket's call about 3. So even free frames would leave a crowd of 15,000 connections half a core, if each heard once a second. Cheaper refusals alone cannot meet the target.

| Change | Why |
|---|---|
| An overdue call never runs | Its answer mostly came too late. And after the flood, serving 200,000 stale calls takes seconds, where refusing them does not |
| A tick that finds free places, and only overdue calls, refuses that many | So a tight ration does not prolong the backlog |
| A waiting socket is read every 250 ms | Frames that had lain in the kernel passed for new, and so went first |
| Waiting frames skip the pipeline, and their refusals share a write | Their ids are also read without making strings. These two were not timed by themselves |
| A tight ration while a lane or a host is full | One full object keeps the old ration, since the lane has time then |

This is `flood` at five times its capacity for 25 s, on a machine of 32 cores that ran four clusters side by side. Each had three cores for its nodes and five for its generator. Each figure is one run.
**The ramps' capacities scatter by half for the same code, so compare the writes a second.** A star marks a run in which other tenants took about 5% of the machine.

| | A refused connection; call counts as, µs | Goodput, thousands of writes/s | Of the run's capacity, % | Late, % | A refusal's p50, s | Normal again after, s |
|---|---|---|---|---|---|---|
| 02eea3b8 | 150; 5 | 30\* | 66\* | 16 | 1.8 | 3 |
| 541883de | 150; 5 | 53 | 52 | 8 | 0.7 | 4 |
| Free places refuse in every pass | 200; 15 | 70; 73 | 75; 66 | 13; 12 | 1.1 | over 8, twice |
| | 300; 25 | 71 | 91 | 16 | 1.2 | 3 |
| | 450; 30 | 85 | 80 | 10 | 1.2 | over 8 |
| Free places refuse at a tick | 200; 15 | 50\*; 61 | 53\*; 73 | 12; 16 | 1.3 | 5; over 8 |
| | 300; 25 | 61\*; 79 | 74\*; 73 | 6; 10 | 2.0; 1.8 | 4; over 8 |
| | **450; 30** | **78; 78** | **97; 62** | 9; 7 | 2.0; 1.8 | **3; 3** |
| &emsp;and a lane's target of 200 ms | 450; 30 | 78 | 83 | 12 | 1.6 | 4 |
| &emsp;and one of 40 ms | 200; 15 | 44\* | 54\* | 12 | 1.7 | 4 |

We chose the row in bold. Its capacities were 81,000 and 126,000, so **the 85% were met in one run and missed in the other.** The price is that the crowd's refusals take about 2 s, and up to 4.1. Bystanders' writes succeeded as often as before, at 97 to 98%.
The runs of "over 8" refused nothing after the third or the fifth second. Their p99 stayed between 80 and 330 ms, which is over twice what it had been.

**What limits it.** The servers' three cores are full throughout. About 85,000 refusals a second remain, and an admitted call takes half a second, so a retry that was sent after 1.5 s comes too late.

`hot-flood` ran only on a busy machine. On four cores its goodput was 106% of a capacity of 503, and refusals took 0.4 s. But only 30% of the light clients' writes succeeded, where [earlier runs](waiting-for-admission.md#wrong-guesses) had 96%. The next section compares it with 541883de.
Two pairs of runs without a warm-up, on three crowded cores, settled nothing: goodput was 0.2 and 39% against 13 and 20%, and the light clients got 1 and 54% against 68 and 27%.

## Light clients of a flooded object

Did those changes cost the light clients their 96%? **Most of the loss is older: 541883de is far below 96% too.** A further loss of about five points is possible, and these runs are too few to settle that.

One generator drove both versions in turn, on a busy machine. The servers had four cores and the generator two. No answer was wrong.

```sh
taskset -c 4-5 ./tenure bench hot-flood --set capacity=1000 --set duration=25s --set aftermath=3s \
  --dev "--rtt 30,80,150" --dev-cores 0-3     # for 541883de, add: --dev-checkout ../old
```

The slower object had `--set capacity=500 --set work-micros=2000`. Each figure is one run, in percent. A simulation shared the cores during the first and third pairs at 1 ms.

| A call takes | Version | Light clients' success over HTTP | Over sockets | Hogs' success | Goodput |
|---|---|---|---|---|---|
| 1 ms | 541883de | 62; 74; 56; 53 | 69; 64; 57; 51 | 15; 16; 17; 18 | 70; 74; 78; 84 |
| | 13c43829 | 54; 64; 56; 56 | 56; 55; 55; 52 | 17; 17; 17; 17 | 80; 82; 78; 82 |
| 2 ms | 541883de | 32; 32 | 27; 27 | 18; 18 | 86; 87 |
| | 13c43829 | 29; 22 | 21; 24 | 18; 17 | 84; 83 |
| | &emsp;without reading a waiting socket every 250 ms | 23; 34 | 22; 23 | 17; 18 | 83; 85 |

At 1 ms the means are 61% before and 56% after. The two pairs with like goodput are level. At 2 ms they are 29% and 24%, and both newer runs are below both older ones. Reading waiting sockets does not clearly explain that.
So the 30% at a capacity of 503 is what 541883de gives at that capacity too.

A throwaway simulation ran each version's `AdmissionController` at three edges, with this workload's crowd and a modelled object. It had none of the sockets' code, and found no difference beyond its scatter. These are the light clients' mean success and its range, in percent.

| | Capacity | 541883de | 13c43829 |
|---|--:|---|---|
| A steady flood, 12 seeds | 250 | 66 (60 to 70) | 67 (60 to 71) |
| | 500 | 76 (69 to 83) | 75 (66 to 79) |
| | 1,000 | 78 (74 to 85) | 79 (75 to 84) |
| Its first 25 s, with the host's detector and refusals, 6 seeds | 500 | 70 (67 to 73) | 67 (62 to 71) |
| | 1,000 | 71 (64 to 77) | 71 (69 to 73) |

**We did not find why both are so low, and changed nothing.** [The cause was found later](bugs/flood-shuts-out-light-clients.md): the generator's hogs do rotate. The simulation does not reproduce the fall to 30% at 2 ms. We did not run the version that had 96%, so this machine or the shorter flood may account for part of the gap.
One weakness did show in the simulation. When the hogs rotate through their idle connections, which the generator's do not, they all pass for light at a capacity of 500. The light clients then get under 10% in both versions.

## Wrong guesses

- *An object's pace is what it served lately.* One wait for a leader made it look hopelessly slow, and a light load was refused. It now
  goes by the better of two windows.
- The next refusal that the simulation complained of was right: the object really served only 40 calls a second. Each append to a log
  left an unknown gap before it, so every read after a write loaded again, across regions. A page now says how far beyond its range
  there is nothing.
- *A queue that has stood for 400 ms is a flood.* On two cores, just after the start, 500 clients making five calls each had a tenth of
  them refused, and one socket that pipelined 5,000 posts had 3,975. Hence the allowance, and a socket is read no further than 1,024 calls ahead.
- *A queue of under four seconds that does not grow will drain.* Not if 180 clients each wait their turn: `torture` found that nothing was ever
  refused. Whether a queue grows no longer counts.
- *Such an allowance can stay once it has begun.* At 12 turns a second, 64 calls are five seconds.
- *Every pushy client can wait equally long.* Those refused together then came back together, for ever, and a light client got through only
  a third of the time. With a random wait, and a longer memory of who was refused, it is four times in five.
- *The least commit time lately is the distance.* Not after the leader has moved.
- *A tick will see a flood coming.* One pass over 3,000 busy sockets took in 200,000 calls before the next tick. A slow pass now
  opens the window by itself.
- *After a refusal, a room can resend its other calls.* They were refused one per round trip. Those behind it are now refused with it.
- *A third more for each answer opens a throttle quickly.* Over HTTP it does. A resting socket is read twice a second, and on a hundred machines some
  were still being refused 15 s after a slow start. We let an answer without pressure earn three calls (`b0735cf`), and [took that back](many-machines.md#when-the-survivors-are-full).
- *An allowance that decays is simpler than one with a warm-up, and a call that can be served within 4 s may stay* (`8dad5e8`). On two cores
  `torture` then found nine refusals whose outcome was unknown. The decay was slow for slow objects, and we had not counted what a call
  had already waited, so it could outlast the edge's time-out of 6.5 s. That version failed five runs of five on two cores, and the cure passed twelve of twelve.
