# 0.3.0 on many machines

## The questions

All [earlier figures](many-machines.md) from many machines are of `ec2bb6d`, without security. Since then leases have gone by share, shares move between shards, and the path of a call has been rewritten.
One machine of 32 cores carries a quarter of `peak-cluster` at most, has no network between its nodes, and has no cores to spare in a failover. So it cannot answer these:

1. On how few cores does `peak-cluster` hold with security on, and at what p99? That is 400,000 requests a second to 40 million objects, in five regions with 30 edges.
   The target is 224 cores and 25 ms above the floor, and `ec2bb6d` had 320 and 36. What does a room of 50,000 beside it change?
2. Does it hold while the cluster grows by half, and when it loses a host or a region? How soon are the stores level, and how long do calls wait meanwhile? Witnesses check the promises throughout.
3. What is the throughput at three sizes, as a share of linear? The target is 80%.
4. Do the smaller runs give reason to expect another result from 1,000 machines of one core? Only then is that run repeated.

The smallest size goes first. It tries the scripts, and chooses how to divide the cores among the roles.

## The method

The server is that of `6775bf8a`, and the generator that of `48f6f10e`. Every run had TLS between nodes and with clients, and tokens. Waits are a warm write's, in ms above the floor, unless a row says otherwise.
Steady runs measured 25 to 40 s, after 10 to 25 s of warming up. Each row is one run. Sockets and active objects grow with the cluster, and deliveries equal requests.
The generators had 72,000 HTTP connections at the full size, where the workload names 100,000, to leave the edges room under their limit of 20,000 open files.
[results/0.3.0](results/0.3.0) has the reports.

The machines are virtual, with AMD EPYC cores and 4 GiB for each. All of a machine's traffic passes through a tunnel that runs on one thread of that machine.
**They were much slower than those of `ec2bb6d`, so the figures of the two do not compare.** At the same load an edge had the same 85,000 packets a second, and the stores sent the same bytes.
But a bare echo within a region took 18 to 48 ms at p99 on the median machine, and up to 970 ms on the worst, where it had taken 7 to 8 with 300 edges. We made no run without security, so we cannot say how much of the difference is its cost.

## A sixth of the size, to choose a layout

A sixth of 224 cores is seven in each region. We tried them as one machine with all roles, and as an edge of three beside a host and store of four.
The first two runs had 6.7 million objects, and the others 1.2 million. The two runs at 50,000 with the edge apart kept all 67,000 deliveries.

| 35 cores | Requests/s | p50 / p99 | Busy cores: nodes; machines |
|---|--:|--:|--:|
| Edge apart | 67,000 | 48 / 210 | 13.8; 23.5 |
| | 50,000 | 30 / 125 | 12.1; 21.4 |
| **`0af4bc01`** on the same machines | 67,000 | 125 / 3,625 | 15.6; 24.8 |
| | 50,000 | 47 / 549 | 13.8; 22.8 |
| All roles in one | 83,000 | 38 / 315 | 17.1; 25.5 |
| | 67,000 | 33 / 165 | 15.4; 23.3 |
| | 50,000 | 20 / 59 | 13.4; 20.9 |
| | 33,000 | 13 / 51 | 11.5; 18.4 |
| | 17,000 | 13 / 36 | 9.2; 14.6 |

No request failed. The new version took 0.89 to 0.91 of the old one's CPU for a request. Even a quarter of the load missed 25 ms.

## 210 cores: a wrong guess

We took 30 machines of seven cores with all roles, since that layout had won. Storing 40 million objects took 430 s.

| Requests/s | Success | p50 / p99 | Busy cores: nodes; machines |
|--:|--:|--:|--:|
| 400,000, straight after the storing | **84.3%** | 1,848 / failed | 104; 159 |
| 200,000 | 100% | 40 / 116 | 73; 124 |
| 300,000 | 100% | 70 / 395 | 87; 141 |
| 400,000 | **94.9%** | 194 / failed | 95; 154 |

**The small run had misled us.** With one node in a region, an edge's calls stay in its process. With six, five calls in six cross the network, and each machine's tunnel carries them in both directions beside its clients.
Nodes sent each other 1,900 bytes for a request, where the small cluster had sent 700. In the last run every tunnel's thread was 86 to 95% busy, and no thread that serves calls was above 50%.

**In that last run one witness reported P1 broken:** 100 objects could not be read at the end. We believe that this was our own mistake. Our command packed the results and then killed and wiped each node, without waiting for the witnesses.
The nodes were killed in about the second in which that witness began its last reads. The other witness was 2.4 s ahead of it, and found every promise held. The history was wiped too, so only those times support this.

## 240 cores: the import collapsed

Next came 30 edges and 30 nodes that were host and store, all with four cores. We never measured them, because [two shards collapsed](bugs/import-collapses-a-shard.md) while the objects were stored.

## 300 and 420 cores

With 45 stores, `--partitions=18` and 65,000 connections, storing took 556 s. One generator's machine was lost just then, with its books. The other 49 carried the full rate, on 39.2 of the 40 million objects.

| Cores | Edges | Load | Success | p50 / p99 | Busy cores: nodes; machines |
|--:|--:|---|--:|--:|--:|
| 300 | 30 | 400,000/s | 100% | 49 / 582 | 101; 196 |
| | | 300,000/s | 100% | 29 / 141 | 87; 180 |
| | | 400,000/s | 100% | 47 / 743 | 100; 196 |
| 420 | 60 | 400,000/s | 100% | 36 / 222 | 114; 261 |
| | | and the room of 50,000 | **99.74%** | 65 / 5,124 | 137; 282 |
| | | a host and then a region freeze | **95.8%** | 82 / failed | 128; 264 |

With 30 edges their tunnels were full: each resent 250 to 300 packets a second, and under one with 60 edges. So we ran the room and the faults only with 60.

**The room's** deliveries, a million a second, were 217 ms above their floor at the median and 537 at p99. The failures beside it were 429s that outlasted the callers' 15 s, mostly in one region.

**A host froze** for 20 s, with 45,500 active objects. Half were back after 13.2 s. **A region froze** for 35 s, with 399,000, and half were back after 9.7 s. Both times, over 1% of the objects' first writes timed out after 15 s, so **P5 was missed**.
The witnesses, which have few objects, found every promise held. The lost region's generators fell up to 16 s behind and had not caught up when the run ended, so that fault's figures are partly theirs. The host's are not.

### Shares moved in a level cluster

The status showed six transfers under way after the run with the room, and seven after the faults. They changed a shard's part of its region's names by one point at most, between shards that the hash had made equal.
Stores merged 113 tables to drop deleted rows, in 3 to 42 s each, and 99 of those merges ended in the five minutes of these two runs. Callers in the room's run were told that their object's owner had changed.
So both runs paid for levelling as well, and we cannot separate that from the room or the faults.

We did not find the cause. Our guess is that the calls which hosts report are uneven enough, on full machines whose load starts and stops, to pass the leveller's 15%. Once it is under way, it goes on for gaps of 6%.

Two faults of the leveller were found later, by reading, and `SharePlannerTest` shows both. It counted 30 s from the last time at which it had seen *all* of a region's shards level. So brief bursts at one shard after another added up, and so did any time in which it had not looked, as while a shard had no leader.
It now has to see the same difference at the same shard throughout. We have not shown that these two explain the runs above, in which the room's own shard may also have been uneven by right.

A later run on many machines showed a third. A host with stolen cores served under half of its calls for minutes, and the rest were refused. Its shards then looked idle, and were given shares. So a fall in a shard's calls now counts only as far as the cluster's refusals cannot explain it.

## Three sizes

Two smaller clusters ran at the same time as the large one, on machines of four cores. They had 1.2 and 3 million objects, which is less than their share. At each size, the run at 1,333 came first after the storing.

| Cores | Edges; stores | p99 at 1,000 requests/s a core | at 1,333 | at 1,667 | at 2,000 | Machines' CPU for a request at 1,333 |
|--:|--:|--:|--:|--:|--:|--:|
| 40 | 5; 5 | 138 | 400 | 2,304 | 1,877 | 455 µs |
| 100 | 10; 15 | 82 | 942 | 606 | 7,279 | 488 µs |
| 300 | 30; 45 | 141 | 582; 743 | not run | not run | 488; 491 µs |

At 2,000, two or three requests in a million failed, and otherwise none. We had measured throughput as the highest rate within 25 ms, and no rate at any size met that. So **80% of linear is not shown.**
By CPU the largest size does 93% of the smallest one's work at 1,333, and 89% at 1,000. We did not find its highest rate. With all roles in one process the target is plainly missed:
35 cores carried 2,380 requests a second each, and 210 cores answered at most 1,680, which is 71%.

## Growing by half

At the full rate, 25 stores joined the 45, which made 520 cores. Three of them had the coordinator's role too. The run lasted ten minutes, and **has no score**, because three machines were taken from us during it.

| Seconds after the newcomers' start | |
|--:|---|
| 5 | Two old stores vanished with their disks, within a second of each other. They were in different regions, and had two of shard 50's three replicas. That shard's calls failed from then on, which was over 2% of all |
| 41 | 23 new shards had been made |
| 150 | The first old data counted as moved. Of 45 GiB, 6 had moved by 250 s, and 13 by 500 s |
| 260 | We had started the two ids again with empty disks. `status` asked for `vouch`, and we gave it. The shard served again at about 300 s, from its third replica |
| 335 to 450 | No request failed. In each 15 s, the median second's p99 was 330 to 580 ms, against 190 to 340 before the growth |
| 450 to 540 | **90,000 requests timed out with no fault,** most of them in one region. The generators' logs show 429s, and 503s for a changed owner |
| 545 | An edge vanished. The generators had not been told of it, and kept their sockets on it |
| 598 | The load was about to end. The farthest store was 28% from its region's mean in bytes, and 32% in calls |
| 630 | Every store was within a quarter in bytes. Transfers were still under way |

In all, 1.3% of the requests failed. The generators counted 3,327 wrong answers. All were in the lost edge's region, which had about 4,000 sockets on each edge, and each of the 100 examples that were kept is a socket whose last events never came.
So we put them down to that edge, though the reports do not name it. The generators of shard 50's region saw no wrong answer, and both witnesses found every promise held.
The next run began by reading every active object against the books, and found no write missing.

So growth at this load misses the 2 s for the longest wait, even in a stretch without a fault. The time until level is only a rough figure, since the lost stores held some transfers up.

## The same faults with room

Last, the grown cluster had the same two faults at half the rate, with 70 stores and 59 edges. Levelling had not ended. **No request failed,** and every answer was right.

| 200,000 requests/s on 516 cores | Active objects | Half back | 99% | Last | The others' p99 |
|---|--:|--:|--:|--:|--:|
| A host freezes | 35,000 | 3.3 s | 3.9 s | 4.5 s | 153 ms |
| A region freezes | 399,000 | 6.1 s | 12.8 s | **14.8 s** | 267 ms |

The lost region's generators were up to 4.4 s late while their clients moved, and that is in its figures. We tried no load between this one and the one that failed.
All runs together held 768 core-hours.

## A thousand machines

We did not repeat that run. It failed because the network filled its edges' machines. An edge has as many packets for a request as it had then, and these machines carried them worse. Nothing suggests another result.
