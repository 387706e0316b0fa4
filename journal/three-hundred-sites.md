# The peak through 300 sites

This page has two clusters. [The second](#the-second-cluster) has the newer figures.

## The questions

Sites and gateways have run as some dozens of processes on one machine, where packets cost little and every node shares the same cores. That leaves these questions:

1. Do 300 sites carry `peak-cluster`, which is 400,000 requests a second to 40 million objects, with security? The targets are 99.99% success, a p99 of 60 ms above the floor, and 1.5 packets between nodes for a write.
2. What does a room of 50,000 cost the others, now that its events go down the tree?
3. Is everything back within 10 s, with no failure, when a host and then a region freeze?
4. Do gateways beat direct links at this size?

The smallest cluster for that has six sites and their clients on each of 50 machines, 30 gateways, and 40 stores. [Twenty-five stores](where-the-time-goes.md) had no room for a slow machine, let alone a lost region.

## The method

The servers are those of `7c6e2ffa`, with TLS and tokens, on virtual machines in five regions that are 30 to 150 ms apart. The sites were 2, 8, 16, 28 or 40 ms from their nearest region, 60 at each distance.
Each site was a process that believed it had one core. Its clients stood on the same machine, so their packets never passed the machine's tunnel, and the sites are cheaper here than real ones would be.
Gateways had three cores, and stores four. Each row is one run, on the same 40 million objects and in this order. [docs/results/7c6e2ffa](../docs/results/7c6e2ffa) has the reports.

Waits are a warm write's, in ms above a floor that includes the site's distance. The median machine's echo was 8 to 11 ms at p99, and under 1.2% of the servers' cores were stolen.
**No answer was wrong in any run, and both witnesses found every promise held,** the 10 s included. They have few objects, and none that is busy.

| Run | Failed | p50; p99 | Busy cores in the nodes: sites; gateways; stores |
|---|--:|--:|--:|
| 400,000 requests and deliveries a second | 0 | 26; 92 | 77; 14; 46 |
| The same, with a room that began too late | 0 | 26; 91 | |
| The same, while a host and then a region freeze | **0.18%** | 41; 5,620 | 92; 15; 53 |
| The same, with the room of 50,000 | 0 | 28; 111 | 81; 14; 45 |
| 600,000 of each, with a profiler on 18 nodes for 10 s | **0.16%** | 47; 1,966 | 89; 16; 61 |

## The answers

| | Target | Measured | |
|---|---|---|---|
| Success | 99.99% | 100% | Met |
| A warm write's p99 | 60 ms | 92 ms | **Missed** |
| Packets between nodes at a site, in and out | 1.5 for a write | 1.04 for a request of this mix, deliveries included | See below |
| The room's p99 | 300 ms | 221 ms, and 120 at the median | Met |
| The others' p99 beside it | 60 ms | 111 ms | **Missed** |
| A frozen host's 48,000 objects | back in 10 s, and none fails | half after 5.2 s and all after 7.0 s. None failed, and the others' p99 was 261 ms | Met |
| A frozen region's 400,000 objects | the same | half after 6.3 s and all after 11.5 s. 80,000 requests failed | **Missed** |

- **Packets.** We ran no load of writes alone. If all of the sites' packets are charged to the 60% that are writes, it is 1.73. A gateway has 2.1 for a request, and the stores as many. No site lost a gateway in the steady run.
- **The room** had a million deliveries a second, and cost the sites four cores. It added no packet between nodes that we could see. Its listeners joined in 20.6 s. The machines' clocks were set just before, and the echo found them within 24 ms, which includes the sites' one-sided delay.
- **The failures were not those of the lost objects.** They were [busy callers of a few full hosts](bugs/one-full-host-fails-its-busiest-callers.md) in the regions that took over. The same happened at 600,000 with no fault, so that is the cluster's limit, at about 70% of the stores' cores.
- **Most of the cost is fixed.** From 400,000 to 600,000, a further request cost 63 µs at a site, 9 at a gateway and 75 at the stores. That leaves 0.17 cores for each site, 0.35 for each gateway and 0.4 for each store, which probably pay for their beats.
- **Shares still moved** in a level cluster: a transfer was under way a minute into the storing, and table readers took up to 0.6 cores on some stores in the steady runs. In the last run's profile, scanning shares was 1.5% of the stores' CPU.

## What 1,000 small machines would meet first

These are estimates from the runs above, for machines of one core. [Such a machine](many-machines.md#a-thousand-machines) was full at 12,000 packets a second.

1. **The gateways.** A region uses one for every ten sites, whatever its cores. Each had 28,500 packets a second, and kept 1.7 cores busy. With 130 stores in a region in place of eight, its links to them would carry 100 calls a second each, and hardly any would share a packet.
2. **One slow host.** Of 40 stores, one gave 43% of the slowest writes. Among 650, some will always have lost half of their core, and [that failed a region's calls](where-the-time-goes.md#what-limited-3b49e20f).
3. **The sites' own clients.** A site would have 1,400 packets a second towards its gateway, and about 8,000 with its clients. That fits, with little room for the big room.

## What failed, and what was not run

- **The first run with the room has no result for the room.** Each of its 50 parts read all 370 nodes' metrics in turn before it began, and was too late. They no longer do.
- **Gateways were not compared with direct links** at this size. [One machine has that comparison](gateways.md).
- No site or gateway was frozen by itself. The frozen region's six gateways were, and its 60 sites went on through other regions.
- The run with 30 edges on 224 cores was not repeated on this commit.
- These runs held 288 core-hours.

## The questions for a second run

The first run left the Musts for waits and for a frozen region missed. Its tail came from two gateways and one store that were short of cores, from moving shares, and from tunnels that cost each machine over a core, whatever its size. One machine shows none of that.

1. Do level gateways, resting shares and fewer, larger stores bring the p99 under 60 ms, also beside the room?
2. Does a frozen region still fail calls?
3. Do 30 edges and 224 cores in all carry the peak without sites?

One cluster answers all three: 30 edges of four cores, 15 stores with 104 cores, and the 50 machines of the sites and clients. If the stores lack room for a lost region, ten hosts are added.

## The second cluster

The sites, distances and security were as before. Runs 1 to 4 are of `633350bd`. The others are of `032b91dd`, which [keeps the log for a silent follower](bugs/short-pause-costs-a-whole-table.md) and [sends bundles a little later](gateways.md#the-beats).
All used the same 40 million objects, in this order. [docs/results/633350bd](../docs/results/633350bd) has the reports, and [another page](where-the-time-goes.md) the table of phases. It held 488 core-hours.

**Every run lost far more than 1% of its cores to the hypervisor,** and more as the hour went on. So the tails say little about good machines. Waits are a warm write's, in ms above the floor.

| Run | Stolen | Echo, p99 | Failed | p50; p99 | Also |
|---|--:|--:|--:|--:|---|
| 1. Through 300 sites | 4.1% | 9 | 0 | 27.5; **64** | Regions had 49 to 77 |
| 2. With the room of 50,000 | 4.2% | 9 | 0 | 28; **305** | The room's p99 was 232. A store had 27% stolen, and a machine of sites 34% |
| 4. Without sites, on 224 cores | 4.5% | 19 | 0 | 31; **160** | 127 cores were busy |
| 5. As 1, soon after a restart of all nodes | 5.8% | 11 | 0 | 30; **102** | Two gateways had over half stolen, and large merges ran |
| 6. As 2 | 7.2% | 19 | 0 | 27; **231** | The room's p99 was 281 |

In the other runs a host froze for 20 s, and 20 s later region c for 35 s. Each had 44 million requests.

| Run | Stolen | Failed | The host's objects: half; all back, s | The region's | Witnesses |
|---|--:|--:|--:|--:|---|
| 3. Three hosts in a region | 3.8% | **about 7%** | no score | a third only after the thaw | **P5 broke,** for 41 s |
| 7. The same, after the fix | 5.8% | **20** | 6.2; **10.2** | 7.9; **16.0** | held |
| 8. Five hosts in a region, with 80 more cores | 6.3% | **10** | 4.0; 9.5 | 6.6; **15.6** | held |
| 9. That, with 11,000 spare connections for each generator in place of 6,000 | 8.9% | **526** | 3.9; 5.1 | 7.2; **14.7** | held |

Run 8 warmed up for 60 s in place of 30, since its new hosts were cold.

| | Target | |
|---|---|---|
| Success through sites | 99.99% | Met, even with the faults once they were mended |
| The p99 through sites | 60 ms | **Missed,** by 4 ms at best |
| The room's p99 | 300 ms | Met |
| The others' p99 beside it | 60 ms, or 69 by the echo | **Missed.** The room added under 1 ms to the median, so these runs do not show what it costs the tail |
| 30 edges on 224 cores | 50 ms, or 59 by the echo | Carried, but the p99 is **missed** |
| Frozen: none fails, and all are back in 10 s | | **Missed.** Failures fell from 80,000 to tens or hundreds, but the last object came later than on 40 stores |
| Packets for a write at a site | 1.5 | 1.03 for a request, or 1.71 if all count for the writes. We again ran no load of writes alone |

- **No share moved** during the storing, and the map stood still in the first run. Table readers took 0.09 cores on a store, loads included.
- **Sites left late gateways.** In the first run, well gateways had 28,000 to 41,000 messages a second, and the latest had 1,000. The first cluster's had 16,000 to 45,000 by chance alone.
- **Shards are still not sized by load, but the figures say what that would save.** The same peak kept 46 cores busy in 40 stores, and 30 in 15. With their networks it was 95 and 52. Until then, an operator gets that by choosing few large stores.
- **Cores do not limit a region's recovery.** In run 9 the new leaders stood after 1.6 s, and the heirs' machines were 24 to 76% busy. But the three shards had their refuges in a, b and e, while their leaders stayed in d until the 17th second. So every step of a takeover crossed 100 ms or more.
  From the fourth second on, a traced call took 1 to 2 s above its floor. Two million requests also waited for one of their generator's connections, so a part of the 15 s is the clients' own queue. We did not find out how large a part. A lead that follows its heirs at once is what to try next.
- **Run 3 reported 21 events that never came.** Its two generators had not waited for any: they had seen all events, and then writes that had timed out were applied. `bench` now reports only events for which its wait has run out. That explanation is from the logs and the code, and was not reproduced.
