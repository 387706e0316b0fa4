# Failover time

## The problem

A dead host's objects must be back within 4 s, and a lost region's within 10 s; the aims are 3 and 5. To see where the time goes, we
read the survivors' counts of claims, commits and redirects four times a second during `bench peak-region-loss` and `peak-host-loss`,
at `--scale 0.04` with the servers on 5 cores.

## Election and tenancy did not overlap

After a region's loss a new leader was elected within 2 s. But claims were redirected to the dead host until 4.6 s.

Followers count a tenancy too, so that a new leader need not start again. They counted from when they *applied* a renewal. A busy
host always has batches that the followers hold but do not know to be committed, and those are applied only after the election. So
the count did start again, in just the case that matters. With an idle host it worked.

| Count from | |
|---|---|
| Applying | the above |
| The host's own stamps on its batches | a host whose clock is slow would lose its tenancy while renewing, so writes would depend on a clock |
| **The last time that the replica was sent, or proposed, any entry** | one reading of the clock for each message |

That is still after the host sent the renewal, which is all that leases need. The simulation and the Spin model now take the boldest
case, in which a replica has an entry the moment that it is proposed, or sent.

| 6,667 objects, one run each | First claim won | Half back | Last back |
|---|---|---|---|
| From applying | 4.7 s | 5.4 s | 6.2 s |
| **From arrival** | 3.2 s | 4.0 s | 4.7 s |

What sets the first figure now is the election, the second of grace after it, and two commits at 150 ms. The price is that a living
host which is busy has only that grace to find a new leader, as an idle one always had.

## A host's loss

With 30,000 objects, and the whole cluster and its clients on 8 cores (`peak-host-loss --scale 0.04 --set objects.active=180000`):

| One run each | Half back | Last back |
|---|---|---|
| The end waits for a tick of 100 ms, and edges ask every 100 to 150 | 3.7 s | 4.3 s |
| **The end has a timer, and edges ask every 50 ms** | 3.9 s | 4.4 s |

On paper that saves about 0.1 s, which these runs are too noisy to show. **Both miss the 4 s.** The first claims are won between 2.6
and 2.9 s, and from then on about 20,000 objects come back each second. No call was shed, and back-off played no part: calls wait at
the edge, and go as soon as it hears of the end. Claims already share batches. The generator was late in both runs, and most of its
calls waited for a connection, so the rate is partly its own.

`torture storm`, on 8 cores, ended after 4.2 s in both of two runs, with the first write back after 2.4 s. It had taken 4.6 to 6.5 s,
but most of that gain is from work on speed elsewhere. Its rehearsal, the same writes with no failover, takes 2.8 to 2.9 s.

## The tenancy's length

2 s would save half a second of every host's failover, and nothing of a region's, where the election and its grace take longer. We
kept 2.5 s, without building the other. Elections take up to 1.9 s, so each would suspend the shard's hosts, and a pause of 1.7 s
would cost an idle host its objects. So the aim of 3 s leaves a third of a second for 30,000 objects, and is out of reach.

## At full size

All of the above was measured on small clusters, and we took it that a faster host would do the rest. It did not. At peak a host's objects
took 9 s, and a region's 22. Leaders were elected within 2 s, but objects then came back at only 12,000 a second. We read every node's counters
and the CPU of its threads once a second, and profiled the next region's edge, host and store.

- **The edges took the backlog for a flood.** They refused 150,000 to 300,000 calls a second, the same ones again and again, and
  answered 10,000 to 20,000. The refusals went on for half a minute, since they kept the lanes behind.
- **The dead region's shard was bound by its one lock.** Of the time spent applying, 32% went to reading leases that were not in the cache, and 24% to
  scanning boards for the answers to claims. Loads and missed events were scanned under the same lock.
- **The lock was fair, and so it starved the shard's inbox.** While entries were waiting, one message got in for each entry applied.
- **The host spent three cores on collecting.** `dev` gave it the same 2.3 GiB as an edge, for the objects of two regions.

| 166,670 objects, one run each | Requests/s | Half back | Last back |
|---|---|---|---|
| As it was | 100,000 | 9.9 s | 19.4 s |
| With no admission control at all | 100,000 | 9.1 s | 14.4 s |
| As it was, an earlier run | 50,000 | 9.3 s | 16.4 s |
| Catching up; many messages for one turn at the lock; more heap for hosts | 50,000 | 8.9 s | 14.5 s |
| **And no scan in a claim, reads off the lock, a larger cache of leases** | 50,000 | 6.6 s | 9.1 s |

With all of that a host's 33,000 objects were back after 4.7 s at the full rate, and after 4.4 s once `dev` stopped giving each of five hosts three loops. Other work
shared the machine in these runs. [benchmarks-until-0.2.0.md](benchmarks-until-0.2.0.md#a-host-or-a-region-dies-at-peak) has the final ones.

**Catching up.** When a lane hears that a tenancy has ended which its calls were waiting for, then for 10 s only objects refuse calls, and not the lane or
the hosts. No client can bring that about. The price is that a real flood which meets a failover is queued for that long, up to the fixed bounds on
calls and bytes. We thought of letting the backlog in a little at a time instead. That would be kinder to bystanders, but it makes the last object later, and
that is the one that is promised.

At first objects still refused by their pace. But a host takes its objects in turn, so beside thousands of others a busy one seems slow. On a hundred machines the
busiest objects of a lost host were then refused for 15 s, some 500 calls a second. So while edges caught up, an object went only by the count of 2,500 (`cd0d976`).
A review found that this outlasted the catch-up, since a call carries the mark for as long as it is queued. In a unit test, an object that serves 10 calls a second was offered 50. After 30 s it had refused
none, and its calls were waiting 24 s, long after their edges had given up. A call that has waited over 8.5 s now excuses nothing, and the longest wait in that test is under 11 s. So a real flood in a catch-up is still shed
late, and some of its calls time out. On real machines with no time to spare [the rule seemed to do harm](many-machines.md#when-the-survivors-are-full), so it now holds only for queues of up to 64 calls.

**At the full rate the machine is the limit.** Its 18 processes take 20 of the 24 cores before anything dies, and then there are 300,000 calls and
167,000 claims to make up. The profiles are flat. Two more tries, each alternating with the version above:

| 100,000 requests/s | Last back, s | Without it |
|---|---|---|
| Five loops for the host, not three | 13.9 | 12.6 |
| Calls that bring an object back overtake the backlog in the host's mailbox (`22e59ff`) | 14.4, 12.3, 10.7 | 15.0, 11.9, 12.1 |

The second may gain a little, but no more than runs differ, and it is a third kind of order in the mailbox. We took it out.

**Wrong guesses.** We suspected standbys whose code had never been compiled. Their compilers took under a core for two seconds. And we blamed
the 64 loads that a tenancy might have out, but allowing 2,000 changed nothing until the shard could answer them.

## On real machines

With room to spare, a node's 50,000 objects took 7.6 s there, and a region's 100,000 took 9.9. We looked in two ways: at real processes on one machine, with hosts and stores
combined, reading their counters and threads four times a second; and at the simulation, where work is free and only the waits are left.

A region is lost, with its neighbour 40 ms away and the next replica 100 ms from that. From the real processes, to a quarter of a second:

| s | |
|---|---|
| 1.1 to 1.2 | edges find its hosts silent |
| 1.25 to 1.5 | new leaders |
| 2.5 | the tenancies run out; the leaders' second of grace has passed by then |
| 2.6 | their end is committed, and edges are told |
| 2.75 | the first claims are won |
| 3.0 | the first writes are answered |

After that an object needs two commits in series, its claim and its write. A load or the lookup of a key adds a trip to the leader, but under 1% of the calls needed a lookup.
A tenancy may have 2,048 loads out, and two hosts together sent at most 821 in a quarter of a second, though few of these objects had full histories.

### Waits that small clusters hid

With one host in a region, an edge that has found it silent knows all there is to know. With many, the clients of a lost region come to edges that have not lately called most of its shards.
For each such shard the edge waited 1.1 s for the first host, 0.7 s more for the others, and half a second in case a link had only blinked, and then slept out a back-off. The standby that it
turned to asked the dead leader for a tenancy, and wondered who led only 0.4 s later. Now:

- Silence needs no further half second. Only a lost link does.
- A shard's other hosts are pinged when the first one's answer is overdue, not when it is down.
- When two hosts of a region have just fallen silent, all of that region's are pinged, forty a second.
- A standby that opens a tenancy asks who leads at once.
- Since silence now counts sooner, a lane that has stalled reads its sockets once more before it blames a host.

`NextDoorTest` simulates 100 nodes in five regions, and writes to 100 objects of the lost region through its neighbour's edges. Seconds from the loss, mean / last, one seed:

| The edges | Clients arrive after | Before | Now |
|---|--:|--:|--:|
| make ten calls a second | 1.6 s | 3.7 / 5.0 | **3.1 / 3.4** |
| | 3.0 s | 4.0 / 6.3 | **3.6 / 3.6** |
| were idle | 1.6 s | 4.9 / 5.5 | **3.7 / 4.0** |
| | 3.0 s | 6.3 / 6.9 | **5.1 / 5.4** |

Some of these objects go to refuges further off than the neighbour. While all went next door, the last came back 0.4 to 0.7 s sooner.

At first (`3093556`) a whole region was pinged at once, and every host asked who leads. Among 1,000 simulated nodes that broke two of `ScaleTest`'s limits: an edge had 494 packets in a second, and a store 1,472 while the
cluster formed. Their longest wait after a region's loss was 4.2 s before any of this, and 3.4 s after.

The price: a host that pauses for 1.1 s, where it used to take 1.6, has its unclaimed objects go to a neighbour for a while.

### The clients' connections

An HTTP connection carries one call at a time, and so brings back one object for every two commits. With 2,700 spare connections and 140 ms a commit, a lost host's 25,000 objects came back at
about 9,000 a second, while the survivor's loop was a third busy. The real run had 20,000 for a region, so its 100,000 objects needed at least five such rounds. That part of the figure is the generator's.

We thought of having the heirs claim a dead tenancy's objects unasked, which would leave one commit for each call. We did not build it: the shard keeps no list of a tenancy's leases, it would claim objects that nobody
wants, and it saves no work on survivors that are short of CPU.

### The compiler

With more connections, and the survivors held to one core for each host and two for four edges, the run looked like the real one: little comes back in the first two seconds. The profiles are flat, and a
claim is cheap. But code that was compiled on the bet that nothing fails is thrown away: 200 to 400 methods are optimised afresh in each process. In the eight seconds after the loss that took 1.0 to 1.4 s of each edge, and 1.8 to 2.5 s of each
host, which is more than the host's loop used. It is the same for a process of any size, so many small edges pay most.

| A region's 50,000 objects, 15,000 requests/s, one run each on a busy machine | Half back | Last back | Compiling, s: an edge; a host |
|---|--:|--:|--:|
| As it was | 5.9 s | 7.9 s | 1.2; 1.9 |
| Without the waits above | 5.5 s | 7.7 s | 1.2; 2.5 |
| As it was, with no bets (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 5.2 s | 7.2 s | 0.7; 1.0 |
| Without the waits, and the optimiser at `nice` 10; the machine was busier still | 5.4 s | 7.8 s | 1.0; 2.4 |

So here, unlike [in a small failover](cold-jvms.md#the-compiler-in-a-failover), forbidding bets does help. But it costs every other second. Side by side, a light `peak` took 229 µs a request against 234, and a full closed loop
of counters 102 against 89. The flags stay off.

We could not try TCP's slow start on a standby's idle link, since one machine's delays are made above the socket.

## Why a region takes 10 s on one machine

Real machines get 400,000 objects back in 8.5 s. One machine needs over 10 s for 167,000, even at 50,000 requests/s, though the first replies come after 3. We guessed that this was
the generator's floor. It is only in part: **there are two limits, close together.** We ran `peak-region-loss` at `f3509a7` with the servers on 20 cores, and read each second every node's counters,
and how long each thread ran. In the two quiet runs we also read how long it waited for a core.

`kill.connections` is shared equally by the three regions' clients, but the lost region's make all the probes. So of the usual 36,000, only 12,000 carry them.

| `kill.connections` | Edges in a region | Half back, s | Last back, s | Most claims in a second, after the fifth | The heir's loops, seconds 5 to 10: running; with the wait for a core |
|--:|--:|---|---|---|---|
| 18,000 | 4 | 9.7 | 15.0 | 18,000 | 63 to 71%; 79 to 86% |
| 36,000 | 4 | 7.6\* | 10.6\* | 32,000 | |
| 54,000 | 4 | 7.2, 7.3\*, 9.0\* | 10.02, 9.95\*, 12.7\* | 35,000, 35,000, 27,000 | **82 to 95%; 95 to 99%** |
| 100,000 | 6 | 8.1\* | 11.8\* | 36,000 | |

\* Other work shared the cores, at a lower priority.

- **With few connections the figure is the generator's.** 6,000 of them, at two commits and a little more for each object, allow about 17,000 objects a second, and that is what we saw.
- **With more, the one host that inherits everything is full.** It has two loops on 20 cores. Beside the claims they make 40,000 to 55,000 commits a second, for two regions' usual calls and their backlog. With 100,000
  connections calls only queued there, for 1 to 1.8 s. So half as many again as the usual gain about half a second, and more gain nothing.
- **The first seconds are slow either way.** Up to second 6, claims come at about half the later rate. Some 9,000 subscriptions arrive and load their rooms then, and the compilers of the heir's region take up to 2.5 cores.
- **It is not the shard,** whose busiest thread ran for half of the time, **nor `Leeway`:** no edge shed a call in these runs. Collecting took up to 1.5 cores of the host, on threads of its own.

More loops need more cores than this machine has to spare: the servers already took 17 to 19 of the 20, and an edge's threads waited for a core about as long as they ran. Real clusters spread a region's shards over many hosts. We changed nothing.

**A trap.** The runs above had a network namespace with the ports from 13,000 up. With Linux's usual range and 54,000 connections, the generator ran 2.8 and 3.6 s late, against 0.5 to 0.7, and the last object took 21.9 and 12.0 s.
We suspect the search for a free port, which turns slow once half of the range, 14,116 ports, is in use towards one address. The usual setting has 13,700 to 14,000 connections to each of the heir's edges. We did not prove it, and both runs shared the machine.

The other runs with the usual range: 11.1 and 11.9 s with 36,000 connections, 12.8 s with 100,000 and eight edges, and 24.3 s with 18,000. That one and the 21.9 s had only about ten cores, since other work took the rest.
