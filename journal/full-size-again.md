# The full size again: a lost region, and a write's wait

## The questions

[The last cluster](three-hundred-sites.md#the-second-cluster) left two figures far from their limits. A frozen region was back after 15 s where about 3 s is the limit, and a typical write waited 27 ms above its floor where 3 to 5 ms is.
One machine cannot give the verdict on the changes since. It has no 400,000 objects to take over, its packets cost little, and none of its cores is slower than the rest. These questions were written before the run.

| | Question | Must | Aim |
|---|---|---|---|
| 1 | When is a frozen region's last object back, and does any request fail? | 10 s, and none | 6.4 s |
| 2 | How much of that time is the clients' own queue for connections? | | |
| 3 | When is a frozen host's last object back? | 6 s | 4 s |
| 4 | How long does a warm write wait above its floor, at p50 and p99, and in which stages? | 15 and 50 ms | 9 and 25 ms |
| 5 | What is that p99 beside a room of 50,000? | 60 ms | 30 ms |
| 6 | What do clients notice when a gateway freezes alone, and when a site does? Neither has been tried at this size | 10 s, and none fails | about a second |
| 7 | Do the promises hold, seen from outside, during all of these faults? | all | |

Where the median machine's bare echo has a p99 over 10 ms, the limits on p99 rise by the difference, but by 40 ms at most. A run that loses over 1% of its cores to the hypervisor says little about the tail.

## The method

The cluster is the smallest that has carried this load through 300 sites. It has 30 gateways of four cores, 15 hosts with stores of seven, 50 machines of four cores with six sites and their clients each, and two witnesses: 429 cores.
The ten further hosts of the last cluster are left out, since they did not shorten a region's recovery. Regions, distances, security and workload are as before, and all settings are the defaults.

`a618a64b` stores the 40 million objects, and then both versions serve them on the same machines, under the same generators. Each version begins with a restart of all nodes, and with a steady run that warms up for 60 s.
In the runs with faults a host freezes for 20 s, and 20 s later region c for 35 s. Each generator then has up to 11,000 spare connections, as in the last run of the last cluster.

The seven recorders on a machine of sites used to read all its threads at the same moment, every three seconds. They now take turns, for both versions. What that gains was not measured.

The format only rises, so the versions cannot take turns. The later one meets larger tables, and whatever the hypervisor does later in the hour.

Three planned runs of the later version were left out, once it was clear that the sites' machines were full: the room, the gateway and site that freeze alone, and a second run with faults.

## Telling the clients' queue apart

Two million requests waited for a connection in the last run, and we could not say what that did to the 15 s. A generator in the lost region has 40,000 objects to write to, and 11,000 connections for them.

| Way | |
|---|---|
| A connection for each object | A process may open 20,000 files, and a site would have to hold 7,000 of them. It would be another test |
| Send the probes over sockets, or fewer of them | That is milder, and the figure could not be compared with earlier ones |
| Time an object from when its write left the queue | That hides the time for which the cluster kept the connections busy |
| **Keep the score, and give bounds beside it** | Chosen |

Each call now adds up its time in the queue. The report gives the recovery as before, and again without that time. The truth for clients without a queue lies between the two, since an object may have been down while its write stood in line.
It also says how long such writes took once they had a connection. If that is one round trip, the queue was the limit. If it is seconds, the cluster was.

So that a slow failover needs no second run, [the report](../bench/fleet/README.md#reading-the-report) follows each fault second by second, and says why each request failed. It takes the leaders from the stores' logs.
We did not ask for the cluster's status each second, since a node that hears from no coordinator then asks all the others.

## The answers

**No Must was met, and this cluster was too small to say what the servers can do.** The machines that hold six sites and a generator were full under both versions, and generators ran over a minute late.
The runs are of `a618a64b` and `adae9137`, in this order. [docs/results/adae9137](../docs/results/adae9137) has the reports, and [another page](where-the-time-goes.md) the table of phases. The cluster held 291 core-hours.

Waits are a warm write's, in ms above the floor. A failure is an infinite wait, and so is an object that was not seen to come back.

| Run | Stolen | Echo, p99 | Generators late, p99 | Failed | p50; p99 | The host's objects: half; 99%; all back, s | The region's | Witnesses |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 1. `a618a64b`, steady | 2.5% | 15.9 | 87 s | **18.3%** | 72; ∞ | | | held |
| 2. `a618a64b`, faults | 2.6% | 20.7 | 82 s | **13.4%** | 707; ∞ | 5.9; 12.5; **19.9** | 11.3; ∞; **∞** | held |
| 3. `adae9137`, steady | 2.8% | 19.6 | 99 s | **8.7%** | 158; ∞ | | | held |
| 4. `adae9137`, faults | 2.4% | 20.3 | 81 s | **20.3%** | 1,147; ∞ | 9.0; 16.5; **∞** | 10.7; ∞; **∞** | **P5 broke,** for 13.4 s |

In each of runs 1 to 3, we stopped one generator that was still minutes behind. Its requests are in no figure, so the true share of failures is up to two points higher, and its last checks were not made. No other generator reported a wrong answer.

### The Musts

Every run lost over 1% of its cores to the hypervisor, so by our rule none says anything about waits, and each may be repeated. That makes no miss a pass. The echo of run 3 raises its limit on p99 from 50 to 59.6 ms.

| | Must | `adae9137` | | What stands in the way |
|---|---|---|---|---|
| 1. A region's last object is back | 10 s | Not all came back | **Missed** | Full sites' machines and busy heirs. The quickest generator had all its objects back after 8.4 s |
| 1. No request fails then | none | 8.9 million | **Missed** | The commonest reasons are all requests that were unanswered or unconnected, with no refusal. 45,000 a second already failed as the region froze |
| 3. A host's last object is back | 6 s | 99% after 16.5 s, and not all | **Missed** | Calls [waited at the heirs](#what-the-faults-still-show), for up to 1.8 s on average |
| 4. A warm write's p50 | 15 ms | 158 ms | **Missed** | Full sites' machines, but not only they: a typical traced write took 49 ms, of which 26 lay between site and host, and 21 in the commit |
| 4. Its p99 | 59.6 ms | ∞ | **Missed** | Requests failed on 8 of the 50 sites' machines. The best generator had 28 ms at p50 and 95 at p99 |
| 5. The p99 beside a room | 60 ms | Not run | **Not shown** | The same machines would have had to hold the listeners too |

Question 6 was not run either. Question 2 has only bounds: without their time in the clients' queue, half of the region's objects were back after 5.8 s in place of 10.7, and under `a618a64b` after 5.6 in place of 11.3. For the host, the queue was under half a second of the median.

For question 7, **one witness saw the 10 s broken** in run 4, in 5 of its 55 checks. One object of c took no write for 13.4 s through c's sites, 11.1 s through e's and 10.9 s through d's. The other promises that it tested held, and the other witness saw no breach.
Its sites were on the full machines, but so were they in run 2, where the promise held. [The cause was found later](bugs/heirs-give-up-at-a-slow-leader.md).

### Why the sites' machines were full

| In a steady run | [The last cluster](three-hundred-sites.md#the-second-cluster), `633350bd` | `a618a64b` | `adae9137` |
|---|--:|--:|--:|
| Busy cores of the 200 on the sites' machines | 135 | 169 | 175 |
| The clients' threads that wait for a core, on an average machine | 0.9 | 9.8 | 13.2 |
| Busy cores in the nodes: sites; gateways; stores | 75; 12; 30 | 97; 15; 38 | 98; 15; 40 |
| CPU in the nodes for an answered request, µs | 291 | 464 | 428 |
| The echo's median, ms | 2.1 | 3.4 | 3.9 |
| A typical traced write: between site and host; the commit, ms | 17.4; 8.5 | 23.6; 18.6 | 26.2; 20.9 |
| Packets for a request at a site; at a gateway | 1.03; 1.88 | 1.13; 2.01 | 1.39; 2.28 |

All three kinds of node took about a quarter more CPU than in the last cluster, and the bare echo was slower too. So these machines were probably slower, though we ran no `633350bd` on them to prove it.
Our wrong guess was that the smallest cluster that had carried the load once would carry it again. The next needs about seven cores for six sites and their generator.

`adae9137` sends more packets than `a618a64b`, and its traced write was no quicker here. One run of each, with different shares of failures, cannot rank them.

### What the faults still show

- **The leads now follow the heirs at once.** The frozen region's three shards were led from their refuges after 2.0 to 2.1 s. Under `a618a64b` that took 6.3, 18.1 and 18.2 s.
- **That did not bring the objects back sooner.** After 10 s, 181,000 of the region's 397,000 were back, against 163,000. After 20 s it was 295,000 against 330,000. The busiest host was 88 to 95% busy, and hosts still made 28,000 to 77,000 claims a second.
- **The host's objects came back more slowly than under `a618a64b`.** After 8 s, 54,000 of 137,000 were back, against 108,000. From the seventh second to the fourteenth, a traced call waited 0.8 to 1.8 s before its turn, on average.
  Hosts refused up to 11,900 calls a second, and made only 7,000 to 11,000 claims a second from the sixth to the tenth. Under `a618a64b` they refused none, and made 17,000 to 22,000. Fewer requests failed, though: 46,000 against 123,000.
  This may be a regression for heirs that are short of cores. It is one run of each, and [a test of its own](#the-frozen-host-again) showed none.
- In both versions, the frozen host's shard was led from region a until the thaw, while its heirs were in b.

Storing the objects under `a618a64b` took 615 s. One store had a third of its time stolen, and served 83% of the late calls. After a restart of all 345 nodes, `a618a64b` was ready in 50 s, and `adae9137` in 47, at format 6.

## The frozen host again

The nodes' own records put the difference at the shard's new leader, a-hs-2, and not at the heirs. In both runs its eight table readers were nearly always running or waiting for a core, and took about 1.7 cores.
For that they let the heirs start about 20,000 objects a second under `a618a64b`, and 11,000 under `adae9137`. The later run met 8.2 GiB on that disk, and the earlier 5.5. The code that reads a lease and its rows is the same in both.
The heirs' serving threads took about 2.4 cores in both runs. Their refusals began four seconds after their claims had, which fits `ClaimQueue`'s rule for a line that is 3 s old.
So the larger tables are the likely cause, though no run has both versions on the same ones.

`checks/defects/failover/frozen-host-has-a-busy-heir.js` freezes a host and its store with 20,000 objects, on five cores. The versions took turns, and no call was refused.

| The heir's core is shared with | Half are back, s: `a618a64b` | This release | The last: `a618a64b` | This release |
|---|--:|--:|--:|--:|
| one busy process | 2.7; 3.2; 3.6 | 3.7; 3.4; 3.4 | 3.5; 4.1; 5.4 | 4.8; 4.1; 5.2 |
| three | 4.2; 5.0 | 3.7; 4.6 | 6.7; 9.1 | 5.2; **10.2** |

The versions differ by less than their runs do. With a quarter of a core, the heir is at the limit of 10 s in both. These tables fit in memory, so the script says nothing about slow reads.
