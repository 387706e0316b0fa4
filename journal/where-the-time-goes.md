# Where the time goes

The main job at its full size: `peak-cluster`, which is 400,000 requests and as many deliveries a second, to 40 million objects in five regions, with TLS and tokens.
[`bench/fleet`](../bench/fleet/README.md#where-the-time-goes) prints the figures of the table, and defines its columns.

There are two tables. The newer one is of [the run through 300 sites](three-hundred-sites.md), on better machines and more of them, so the two do not show what the code gained.

## The table, for 7c6e2ffa

There were 300 sites, 30 gateways of three cores, and 40 nodes of four cores that were host and store. Six sites and their clients shared each of 50 machines of seven cores.
It is one run, with 30 s of warming up and 40 s measured. **No request failed or was retried,** every answer was right, and both witnesses found every promise held.
The hypervisor withheld 0.5% of the servers' cores. Beside the load, a bare echo within a region took 2.1 ms at the median, and 7.7 ms at p99 on the median machine.

The shares are of the cores up to the 90%: of the sites' machines without their clients, of the gateways', and of the stores'. For the two kinds of single write, half, 90% and last are what so many generators' own figure stayed within.

| Phase | Limit | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start, until a node is ready | 1.6 s | 43.1 s | 44.3 s | 49.1 s | 58; 19; 19% | 22; 11; 17% | 0% | 1; 1; 0% | 19; 69; 63% | The founding, 37% of the time; the first shards, 29%; the process to listen, 23% | A slower machine: the last site's was 89% busy starting six JVMs, with 8% stolen |
| Storing 40 million objects, in 59 million writes | 17 s | 449 s | 485 s | 501 s | 13; 8; 24% | 16; 30; 40% | 0; 0; 1% | 1; 1; 2% | 70; 61; 33% | Of a call's 492 ms: between site and host, with the lookup and a second attempt, 45%; its lease, 30%; distance, 16%; the commit, 8% | Waiting for others: the last tenth were in regions e and d, on machines no busier than the rest. Region e is the farthest from any other, and each generator has only 1,440 calls open |
| Warm-up: 2 million objects are read, and 240,000 sockets open | 0.6 s | 16.3 s | 17.1 s | 18.3 s | 27; 8; 22% | 18; 30; 26% | 0% | 0; 1; 1% | 55; 61; 51% | Of a call's 254 ms: its lease and its state, 53%; the reply's release, 18%; between site and host, 17%; distance, 11% | Distance: 60% of the last tenth were in region e. The very last machine was 73% busy, against 51% |
| 40 s of load, until the last answer | 40.2 s | 40.4 s | 40.4 s | 40.5 s | 17; 11; 22% | 18; 48; 38% | 0; 0; 1% | 0; 1; 0% | 64; 41; 39% | Of a call's 90 ms: distance, 66%; between site and host, 21%; the commit, 6%; the reply's release, 5% | Distance. There is no tail |
| The typical warm write: **26 ms** above its floor | 3.3 ms | 26 ms | 29 ms | 30 ms | | | | | | Between site and host, 16.7 ms; the host's queue, 0.3; the turn, under 0.1; the commit, 7.6 | |
| The slowest 1%: over **92 ms** | 3.3 ms | 75 ms | 116 ms | 148 ms | | | | | | Between site and host, 66 ms; the host's queue, 24; the commit, 35 | A slower machine with more work: 43% passed one of the 40 stores. It was 78% busy against 58%. Its serving threads took a quarter more for the same calls, and its table readers half a core, probably for moving shares |

The limits are counted [as for the older table](#the-table-for-3b49e20f), with 80 machines that have edges. The load would need 22 cores. The nodes used 137: 77 at the sites, 14 at the gateways and 46 at the stores.

**So the machines mostly wait or send, and nothing is within twice its limit but the open loop.** This is what stands in the way:

- **A write waits for company.** A site's machine and a gateway have idle cores, and two bare hops take 4.4 ms. The other 12 ms between site and host are mostly the beats on which calls share packets, on four legs. We did not time the legs one by one.
- **Shorter beats would need packets that these machines do not have.** The network's one thread is already 62% busy on a gateway and on a store, which both spend far more on sending than on computing.
- **The tail is one machine's.** Nothing moves calls off a store that is only somewhat slower than the others, until it is overloaded, and [then too little](bugs/one-full-host-fails-its-busiest-callers.md).
- **Storing waits for round trips.** With 72,000 calls open and 0.5 s for each, it cannot pass 150,000 a second. A new name takes two attempts and a lease, and hosts refused some when more were waiting.

## The questions for 3b49e20f

One machine of 32 cores carries a quarter of that load, and has no network between its nodes. So it cannot answer these:

1. Does the new data path carry it on 224 cores, with 30 edges? Where does the time of each phase go, and that of the slowest requests?
2. At what rate does the same cluster break, and what breaks first once the edges' network is not the limit?
3. What do callers see when a host, and then a region, freezes under load?

## The table, for 3b49e20f

There were 30 edges, and 25 nodes that were host and store, each on a virtual machine with four EPYC cores: 220 cores in all. Fifty more machines made the load, and two were witnesses. It is one run, with 25 s of warming up and 40 s measured.
**It does not carry the load: 4.7% of the requests failed.** Every answer was right, and both witnesses found every promise held.

**The hypervisor withheld 12% of the servers' cores, and half of some machines'.** All traffic passes through a tunnel on one thread of each machine. Beside the load, a bare echo within a region took 7 ms at the median, and 144 ms at p99 on the median machine.
So the waits say how Tenure does on bad machines, and little about good ones.

The shares are of the cores up to the 90%, first of the edges' machines and then of the stores'. For the two kinds of single write, half, 90% and last are what so many generators' own figure stayed within.

| Phase | Limit | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start, until a node is ready | 1.6 s | 29.0 s | 29.7 s | 30.0 s | 29; 27% | 13; 21% | 0; 0% | 4; 1% | 54; 50% | The process to listen, 42% of the time; the founding, 34%; the first shards, 12% | Waiting for others: all wait for one founding, so there is no tail |
| Storing 40 million objects, in 59 million writes | 46 s | 546 s | 624 s | 638 s | 9; 35% | 23; 33% | 0; 1% | 15; 10% | 53; 22% | Of a call's 527 ms: its lease, 38%; between edge and host, with the lookup and a second attempt, 38%; the commit, 14%; distance, 11% | A slower machine: the last tenth were all in region c, and one store there, with half its cores stolen, served 98% of the late calls |
| Warm-up: 2 million objects are read, and 240,000 sockets open | 1.6 s | 26.2 s | 30.1 s | 31.9 s | 15; 30% | 25; 24% | 0; 1% | 13; 13% | 47; 33% | Of a call's 212 ms: its lease and its state, 54%; between edge and host, 25%; the reply's release, 16% | Slower machines: that store served 76% of the late calls, and another like it the rest |
| 40 s of load, until the last answer | 40.2 s | 44.1 s | 55.1 s | 55.1 s | 20; 33% | 46; 32% | 0; 1% | 12; 13% | 22; 22% | Of a call's 181 ms: between edge and host, 45%; distance, 23%; the commit, 19%; the host's queue, 9% | Slower machines: two of region c's five stores served half their load. Its edges refused the rest, until the callers' 15 s were over |
| The typical warm write: **132 ms** above its floor | 4.5 ms | 108 ms | 1,662 ms | 6,484 ms | | | | | | Between edge and host, 38 ms; the host's queue, 4; the turn, under 0.1; the commit, 34. About 55 are between client and edge | |
| The slowest 1%: **failed** | 4.5 ms | 4,547 ms | failed | failed | | | | | | Of the slowest 1% that got past an edge: between edge and host, 1,313 ms; the host's queue, 247; the commit, 199 | Slower machines: 46% of those passed one edge with 49% stolen, and 34% one store with 56% |

The limits are counted so:

- **The start** is a second for the JVM, and four of the longest round trips.
- **Storing and the warm-up** are bound by packets: two for each call, through 30 edges whose tunnels were full at 85,000 a second. At the prototype's 55 µs for a request, the cores would allow 15 s for the storing. The warm-up's limit leaves out 312,000 TLS handshakes.
- **The load** has its length, and one round trip. At 55 µs it would need 22 cores. The nodes used 77, and their machines 143.
- **A write** needs two round trips within a region, of 2 ms each, and half a millisecond to sync.

## Pushing 3b49e20f

[results/3b49e20f](results/3b49e20f) has the reports. Each row is one run on the same objects, in this order. Waits are a warm write's, in ms above the floor.

| Requests/s; deliveries/s | Edges | Failed | p50; p99 | Echo, p99 | Stolen | µs for a request: nodes; machines | The witnesses |
|---|--:|--:|--:|--:|--:|--:|---|
| 400,000; 400,000 | 30 | 4.7% | 132; failed | 144 | 12% | 204; 378 | held |
| 200,000; 400,000 | 30 | 0 | 46; 994 | 52 | 14% | 278; 570 | held |
| 400,000; 400,000, with a profiler on 13 nodes for 10 s | 45 | 4.0% | 137; failed | 73 | 12% | 226; 444 | **P5 broke** once, with a wait of 11.6 s and no fault |
| 200,000; 200,000, with the two faults | 45 | 2.2% | 133; failed | 91 | 17% | | **P5 broke** once, with 12.0 s, as the frozen region came back |

So it broke between 200,000 and 400,000, and we tried no higher rate. More edges did not help.

**The faults** fell on a cluster that was already failing 3% of its requests, all in region c, where three stores had lost a third to a half of their cores. A frozen host had 87,000 active objects: half were back after 10.9 s, and over 1% timed out.
Frozen region c had 400,000: half were back after 11.0 s, and the last after 21.2 s. Its generators were up to 4.7 s late. No answer was wrong.

## What limited 3b49e20f

1. **One slow host fails its region's calls.** With two of its four cores stolen, a store served 6,000 to 7,000 calls a second of its 16,000, run after run, while each of its neighbours had a core to spare. It handed over at most some hundred objects a second, of 80,000.
   The hosts refused next to nothing. Each of the region's edges refused 10,000 to 21,000 calls a second beside the 8,000 to 12,000 that it served, and refused calls came back at once.
2. **The edges' network.** An edge has 6.7 packets for a request, of which 0.5 go between nodes. Its tunnel's thread was 80% busy, and it resent 420 packets a second. Machines spent nearly as much outside the nodes as in them.
3. **One thread carries a host.** It ran for 43% of the time, and waited for a core for 34% more. The links' thread ran for 35% and waited for 43%. Neither spread to a second thread, and both queue behind merges, scans and the collector.
   At half the rate the links' thread cost the same, since it pays for the beat. The commit took 18 ms above its floor at half the rate and 34 at the full one, where an echo between stores took 4 to 5.
4. **Shares move in a level cluster.** Scanning shares for transfers took 7% of the profiled stores' CPU under a steady load, and up to half a core on some. We suspect that a slow shard reports fewer calls, but did not show it.
   In the ten minutes of storing, leads were handed over 42 times. Some went to the replica 150 ms away, which costs more than the slowness did.
5. **The CPU.** For a request, edges took 95 µs: 15% in `send`, 13% in TLS, and 39% in the kernel in all. Stores took 110: 24% on the serving thread, 21% in the groups' machines, 18% on the links, and 18% reading and writing tables. They sent 2.7 kB for a write.

## What failed

- **The first storing was broken off after five minutes.** Three of region d's five stores had lost over half of their cores, and it stored at a quarter of the others' pace. We then took 49 more machines, measured the stolen time of all under an echo, and kept the better ones.
  That helped for some minutes only: the stolen time moves from machine to machine.
- **A wrong guess: that the edges' tunnels were the only limit,** as they had been [for 0.3.0](many-machines-0.3.0.md). That run had 45 stores, and 3% stolen.
- All of this held 308 core-hours.
