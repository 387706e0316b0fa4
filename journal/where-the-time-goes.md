# Where the time goes

The main job at its full size: `peak-cluster`, which is 400,000 requests and as many deliveries a second, to 40 million objects in five regions, with TLS and tokens.
[`bench/fleet`](../bench/fleet/README.md#where-the-time-goes) prints the figures of the table, and defines its columns.

## The newest run, on full machines

The servers are those of `adae9137`, on a cluster of the same shape as below, with 60 s of warming up and 40 s measured. **The sites' machines were full, and 8.7% of the requests failed.** So this table mostly shows those machines, and the older one stays as the better picture of the servers.
[`a618a64b` failed 18.3% there](full-size-again.md#the-answers). The hypervisor withheld 2.8% of the servers' cores, and a bare echo took 3.9 ms at the median and 19.6 at p99.

The start and the storing are `a618a64b`'s, since `adae9137` made neither. Its restart of all nodes took 47 s. The columns and limits are explained under the next heading.

| Phase | Limit | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start | 1.6 s | 77.5 s | 78.1 s | 78.9 s | 69; 14; 10% | 28; 8; 12% | 0; 0; 0% | 1; 1; 2% | 1; 76; 75% | The founding, 52%; the process to listen, 27%; the first shards, 14% | There is no tail |
| Storing | 17 s | 395 s | 519 s | 615 s | 25; 7; 33% | 25; 19; 27% | 0; 0; 1% | 3; 5; 6% | 47; 70; 33% | Of a call's 614 ms: its lease, 36%; the lookup and a second attempt, 33%; distance, 13%; the commit, 13% | A slower machine: one store of c, with 32% stolen, served 83% of the late calls |
| Warm-up | 0.6 s | 35.7 s | 47.4 s | 62.8 s | 57; 6; 27% | 22; 16; 19% | 0; 0; 1% | 4; 2; 2% | 18; 76; 51% | Of a call's 157 ms: between site and host, 34%; the reply's release, 23%; its lease and its state, 22%; distance, 19% | Busier machines of sites, in d and e |
| 40 s of load | 40.1 s | 40.5 s | 88.1 s | 149.7 s | 42; 9; 31% | 43; 35; 32% | 0; 0; 1% | 6; 4; 2% | 9; 53; 34% | Of a call's 125 ms: distance, 48%; between site and host, 33%; the commit, 10% | Generators that fell behind on full machines |
| The typical warm write: **158 ms** above its floor | 4.1 ms | 120 ms | 9.2 s | failed | | | | | | Of a traced write's 49 ms: between site and host, 26; the host's queue, 1.5; the commit, 21 | |
| The slowest 1%: **failed** | 4.1 ms | 901 ms | failed | failed | | | | | | Of a traced write's 474 ms: between site and host, 290; the host's queue, 120; the commit, 36 | 30% passed one store, which was 72% busy against 62% |

What stood in the way was [the sites' machines](full-size-again.md#why-the-sites-machines-were-full), where 13 of the clients' threads waited for a core on average. Behind them, the one thread of a store's tunnel was 76% busy, and the commit took 21 ms where it had taken 8.5.

## The table

The servers are those of `633350bd`: 300 sites, 30 gateways of four cores, and 15 nodes that were host and store, with 104 cores. It is the first of [nine runs](three-hundred-sites.md#the-second-cluster), and the one with the best p99. It had 40 s of warming up and 40 s measured.
**No request failed or was retried,** and both witnesses found every promise held. The hypervisor withheld 4% of the servers' cores. A bare echo within a region took 2.1 ms at the median, and 9.2 ms at p99 on the median machine.

The shares are of the cores up to the 90%: of the sites' machines without their clients, of the gateways', and of the stores'. For single writes, half, 90% and last are what so many generators' own figure stayed within.

| Phase | Limit | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| Start, until a node is ready | 1.6 s | 44.3 s | 45.0 s | 45.6 s | 55; 16; 11% | 15; 7; 10% | 0; 1; 0% | 2; 2; 0% | 27; 74; 79% | The founding, 44% of the time; the first shards, 28%; the process to listen, 19% | All wait for one founding, so there is no tail |
| Storing 40 million objects, in 59 million writes | 17 s | 316 s | 350 s | 442 s | 13; 5; 34% | 12; 17; 26% | 0; 0; 1% | 4; 4; 3% | 71; 73; 37% | Of a call's 495 ms: between site and host, with the lookup and a second attempt, 44%; its lease, 31%; distance, 16%; the commit, 9% | Distance: the last tenth were all in region e, the farthest. The very last machine had 10% stolen |
| Warm-up: 2 million objects are read, and 240,000 sockets open | 0.6 s | 14.3 s | 15.2 s | 17.8 s | 25; 6; 28% | 15; 18; 21% | 0; 0; 1% | 2; 3; 2% | 58; 74; 49% | Of a call's 274 ms: its lease and its state, 55%; the reply's release, 21%; between site and host, 13%; distance, 11% | One store in region b served all of the late calls |
| 40 s of load, until the last answer | 40.1 s | 40.3 s | 40.4 s | 40.5 s | 17; 7; 24% | 14; 28; 27% | 0; 0; 1% | 5; 4; 4% | 64; 61; 45% | Of a call's 89 ms: distance, 67%; between site and host, 21%; the commit, 6%; the reply's release, 5% | Distance. There is no tail |
| The typical warm write: **27.5 ms** above its floor | 2.9 ms | 27 ms | 30 ms | 32 ms | | | | | | Between site and host, 17.4 ms; the host's queue, 0.3; the turn, under 0.1; the commit, 8.5 | |
| The slowest 1%: over **64 ms** | 2.9 ms | 60 ms | 76 ms | 84 ms | | | | | | Between site and host, 41 ms; the host's queue, 3; the commit, 27 | A slower machine: 41% passed one of the 15 stores. It had 15% stolen against 3%, and was no busier |

The limits are counted so:

- **The start** is a second for the JVM, and four of the longest round trips.
- **Storing and the warm-up** take two packets for each call, through 80 machines with edges that are full at 85,000 a second.
- **The load** has its length, and one round trip. At the prototype's 55 µs for a request it would need 22 cores. The nodes used 117: 75 at the sites, 12 at the gateways and 30 at the stores.
- **A write** needs two of the echo's quickest round trips, and half a millisecond to sync.

## What stands in the way

- **A write waits for company.** Two bare hops take 4.2 ms of the 17. By their periods, the beats of the four legs take 7 to 8 more, and the four polls 2. The rest was not traced. [Shorter beats](gateways.md#the-beats) gain a millisecond, for more packets and CPU.
- **The tail is stolen time.** Here it was one store's. In the later runs, with 4 to 7% stolen and single machines losing half, the p99 was 102 to 305 ms while the median stayed within 27 to 30. Sites leave a late gateway, but a late store keeps its objects until it falls behind, and a site's own machine cannot be avoided.
- **Without sites, the edges' network is full.** Each of 30 edges had 83,000 packets a second, of which nine tenths were its clients'. Its tunnel's one thread was 78% busy, and an echo between two edges took 7 ms at the median. The nodes used only 60 of the 224 cores.
- **Storing waits for round trips.** With 100,000 calls open and 0.5 s for each, it cannot pass 200,000 a second. A new name takes two attempts and a lease.

## Earlier tables

[The reports](results/7c6e2ffa) of `7c6e2ffa` are of 40 stores with four cores each, on calmer machines. Its typical write took 26 ms, and its p99 was 92. The history of this page has both earlier tables in full.

## What limited 3b49e20f

That commit had 30 edges and 25 stores of four cores, without sites. The hypervisor withheld 12% of their time. [It failed 4.7%](results/3b49e20f) of the peak, and carried half of it with a p99 of 994 ms. Its witnesses saw the 10 s broken twice.

1. **One slow host failed its region's calls.** With two of its four cores stolen, a store served 6,500 of its 16,000 calls a second for minutes, beside neighbours with idle cores. That led to [relief](slow-hosts.md).
2. **One thread carried a host,** and waited for a core a third of the time. That led to [shared threads](sharing-threads.md).
3. **[Shares moved](level-shares.md) in a level cluster,** which took 7% of the stores' CPU.

A wrong guess was that the edges' tunnels were the only limit: 15 more edges did not help. Keeping the better of many machines helped for minutes only, since the stolen time moves from machine to machine.
