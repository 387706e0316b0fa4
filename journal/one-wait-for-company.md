# Where a call waits for company

## The problem

At full size a typical write spent [17.4 ms between site and host](where-the-time-goes.md), where two bare hops take 4.2. Each of the four legs had a beat for sending, of 4, 2, 2 and 4 ms, and each of five loops a beat for reading, of 1 ms.

**All figures here are leads.** They are from five cores of a machine whose other cores were overloaded, with the quick compiler only. The same code ran up to three times as slowly from one minute to the next, so the designs were switched within one run, every few seconds.

## The designs

No five cores carry a real gateway's load. So a rig ran the real pools, links, bundles and gateway around stand-ins for lanes and objects: ten sites with 1,333 calls and deliveries a second each, three near hosts and twelve far ones. Each node's beats had a phase of their own, as on separate machines. It had no TLS and no distance.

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
