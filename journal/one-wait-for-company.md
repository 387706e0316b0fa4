# Where a call waits for company

## The problem

At full size a typical write spent [17.4 ms between site and host](where-the-time-goes.md), where two bare hops take 4.2. Each of the four legs had a beat for sending, of 4, 2, 2 and 4 ms, and each of five loops a beat for reading, of 1 ms.

**All figures here are leads.** They are from five cores of a machine whose other cores were overloaded, with the quick compiler only. The same code ran up to three times as slowly from one minute to the next, so the designs were switched within one run, every few seconds.

## The trace

A temporary trace followed calls through real nodes on one clock, with TLS and tokens: one site with 1,333 calls a second, a gateway, and three nodes that were host and store. The links were polled as on a network with a millisecond's round trip, and each node's beats had a phase of their own, as on separate machines.
The figures are means in ms, of the quicker nine tenths of 4,800 calls, without the pretended distance.

| | As it was | Now |
|---|--:|--:|
| Site: from the lane's bundle to the write | 2.21 | 0.33 |
| Gateway: until it reads | 0.37 | 0.25 |
| &emsp;from there to its write | 0.24 | 0.15 |
| Host: until it reads | 0.38 | 0.32 |
| &emsp;hand-over to its loop; from the reply to the write | 0.03; 0.63 | 0.02; 0.26 |
| Gateway: until it reads | 0.33 | 0.26 |
| &emsp;from there to its write | 2.13 | 0.30 |
| Site: until it reads | 0.59 | 0.30 |
| &emsp;hand-over to the lane | 0.27 | 0.16 |
| All, at the median; at p99 | 7.5; 22 | 2.2; 11 |

What is left of a write's step is mostly the timer of the pretended distance, and of a read's step the wait for a core. Before all this a call waits up to 1 ms for the site's poll of its clients, which no server's clock sees.
With one site the links to and from the host were mostly idle, and few polls were on their beat. At a real gateway's load both waits apply in full, which the next table has. We did not trace events, which share the replies' bundles, nor calls that are passed on after a wrong guess. Those pay one more poll and one more hop.

## The designs

No five cores carry a real gateway's load. So a rig ran the real pools, links, bundles and gateway around stand-ins for lanes and objects: ten sites with 1,333 calls and deliveries a second each, three near hosts and twelve far ones. It had no TLS and no distance. [The patch](patches/one-wait-for-company.patch) has the rig, the trace and the designs that lost. It applies to `a24f3ed58`.

The wait is a write's, from its client's send to its reply in the site's lane, less its time in the host's loop. Packets are TCP's segments at the gateway, in and out, acknowledgements included. CPU is the gateway's, in percent of a core. Each figure is the median of five rounds.

| | Wait, p50; p99, ms | Packets a second | Of those, with sites; with hosts | Only acknowledgements | CPU |
|---|--:|--:|--:|--:|--:|
| As it was | 8.8; 14.2 | 21,800 | 10,400; 11,300 | 3,400 | 40 |
| The beats without the polls | 7.6; 12.7 | 22,100 | 10,600; 11,500 | 3,800 | 60 |
| The polls without the beats | 3.0; 5.9 | 37,700 | 22,900; 14,700 | 5,500 | 50 |
| Nothing waits | 1.9; 11.5 | 52,300 | 33,400; 18,900 | 9,700 | 91 |
| Only the site polls, each 1 ms | 1.6; 7.7 | 52,800 | 32,200; 20,700 | 10,000 | 91 |
| Only the site polls, each 2 ms | 2.2; 9.0 | 49,000 | 29,200; 19,900 | 10,100 | 89 |
| Only the gateway polls, each 1 ms | 2.2; 7.0 | 42,700 | 27,900; 14,800 | 7,500 | 59 |
| **Site and gateway poll, each 1 ms** | **2.4; 4.5** | **38,300** | 23,500; 14,800 | 5,900 | **46** |
| That, with 2 ms at the site | 3.3; 7.0 | 34,200 | 19,700; 14,700 | 6,000 | 55 |
| That, with 0.5 ms at the gateway | 1.9; 4.3 | 47,200 | 29,100; 18,100 | 8,300 | 73 |
| No polls, and each link may write 1,000 times a second, with two writes saved up | 3.6; 9.6 | 38,400 | 25,300; 13,300 | 6,200 | 82 |
| That, with none saved up | 3.2; 8.9 | 37,400 | 24,100; 13,300 | 5,600 | 71 |

**Chosen: nothing waits to be sent.** A busy site reads its clients once a millisecond, a busy gateway reads its links so, and what a poll finds leaves at once. Hosts, stores and a site's own links are read as soon as something comes.

- **A poll is a better wait than a link's beat.** For the same packets it also spares the wake-ups, and all of a node's packets leave in one burst, which [costs a tunnel half](packets.md#what-a-packet-costs). A reply's wait also overlaps the calls', since one poll serves both.
- **We had wanted a single wait, and kept three of half a millisecond.** A wait at the site alone gathers one or two calls, which then part for different hosts, and leaves the gateway's thread full. A wait at the gateway alone is 0.2 ms quicker than what we chose, for 4,400 more packets.
- **The price is 16,500 packets a second at a gateway.** The real ones had 28,000, so they should now have about 45,000, where their tunnels slow down from 60,000. A host's links with gateways should have 7,000 more, and a site's 1,300.

The gateway's poll used to depend on its shortest round trip, which was meant to spare lone clients. It now also depends on how much it carries, so that a quick network cannot turn it off.

**Twice the load,** as when a gateway takes over another's ten sites, gave 63,700 packets and 81% of a core, where the old beats had 40,600 and 63%. Polling each 2 ms gave 57,700 and 69%, and no longer a wait: 5.5 ms against 5.9, and 11.2 as it was. So a gateway does that above 64 messages a millisecond, and on full cores.

## On real nodes

`bench peak-cluster` at 1,333 requests a second through one site, 2 ms from its region, with TLS and tokens. The versions took turns. "Now" also has other changes of the same hour.

| Above the floor, ms | a618a64b | Now |
|---|---|---|
| Warm read, p50 | 7.6; 7.6 | 3.1; 3.1 |
| Warm write, p50 | 11.3; 11.3 | 7.1; 6.9 |
| The same, p99 | 22; 27 | 22; 18 |
| A lone client's read, p50 | 2.2; 2.5 | 1.9; 2.1 |

With two sites, one run each gave 8.4 ms before and 3.1 now for a read, and 12.6 and 7.3 for a write. In an earlier such pair the machine was so slow that the generator ran 9 ms late. There a write took 29 ms now and 22 before, with a p99 of 107 and 160. So where the cores are full the further packets may cost more than the beats did.

## Links were paced

The rig's 8.8 ms and two bare hops make 13 of the 17.4 ms, so we looked for what a pretended distance hides. A relay behind a TUN device held packets for 20 ms each way.

**A wrong guess: the congestion window.** It counts packets, and four times as many are now in flight. But the windows were 108 to 397 packets, with about 30 in flight.

The links asked for CUBIC [in place of BBR](packets.md#what-a-packet-costs) only once they were connected. BBR turns the kernel's pacing on as a connection begins, and nothing turns it off again. Two bare sockets show it, with the same result twice:

| ms above the distance, for bursts in a row of | 29 KB | 29 KB | 50 KB | 50 KB |
|---|--:|--:|--:|--:|
| CUBIC is chosen after connecting | 0.5 | 7.4 | 15.6 | 9.3 |
| **Before** | 0.3 | 0.5 | 0.6 | 0.5 |

Pacing spreads a window over most of a round trip. So it costs most on a far link whose window is small for its bursts: a new one, one that was idle, or one that has lost a packet. Those are the links of a failover. A steady stream, whose window had grown to three times its need, showed no difference. So this explains the missing 4 ms in part at most.

## Leaving a late gateway

[A site raced its gateways](gateways.md#level-gateways-and-late-ones) four times a second, left after 3 s more on average, and moved its rooms 5 s after that. Half of the calls go with a room. And for up to three minutes it stayed with the second gateway, however late that became.

It now races ten times a second, leaves within 2 s of a clear lead, and its rooms follow after half a second. The race also counts against the second gateway. In the simulation, a site and its room have left a gateway that loses half of its time within 7 s. The echoes cost a site 24 more packets a second, without acknowledgements.
We kept the lead of 4 ms. Sites that leave choose by a hash alone, and a gateway now has less room for strangers.

## What did not help

**Shorter slices of a big room's writes.** A room of 50,000 has 167 sockets at a site, which writes to them all every 160 ms, and serves others after 128. Such a room raised the others' p99 from 28 and 39 ms to 43 and 53, while the machine was slow. [A patch](patches/crowd-slices-by-time.patch) ends each slice after half a millisecond.
In four runs each in turn, on a quicker machine, the others' p99 was 18, 21, 25 and 25 ms without it, and 21, 20, 20 and 29 with it. That is also about what they have without any room. We did not keep it.

**Calling a further thread sooner at a host.** In the rig a host had 7,000 calls a second of 100 µs each. The wait was 3.3 ms whether help came after 1 ms, 0.15 or 0.05. Its loops [take their turns in a row](loops-in-a-row.md), and the replies leave after that.

## What stands in the way

- **Three polls take 1.5 ms,** and each of about ten hand-overs and wake-ups a little more. Without the polls a gateway's thread is full.
- **A site's lanes each write for themselves,** so a site with many lanes sends up to one packet a millisecond for each. That was not measured.
- **A stall of a gateway delays all calls that are out through it.** One that stalls for 100 ms once a second stays under the lead of 4 ms, and keeps its sites.
- **The room's cost at full size is still unknown.** The two runs that had it also lost 4 and 7% of their cores to the hypervisor, and single machines far more.
