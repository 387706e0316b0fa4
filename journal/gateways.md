# Gateways

## The problem

A site has 1,333 requests a second and talks to every host, so hardly two of its calls share a packet. An owner sends each event to every site. And a site has hints for few names, so a call to a far object first pays a round trip to the nearest region.

## The options

| Option | For | Against |
|---|---|---|
| The gateway routes, and its rooms have sites' rooms as members. This was [the plan](sites.md#gateways) | hints are shared, and a new name's three round trips stay within the region | `applied: "no"`, edges' keys and deadlines have to cross two hops. Sockets' calls are numbered twice. Socket ids name their lane, so direct messages, closes and presence each need a mapping that survives a change of gateway |
| The gateway routes plain calls, and only forwards subscriptions | the same, with simple rooms | two mechanisms, each with its own failures |
| The gateway only forwards | every promise stays between site and host, where it is tested already. Raw sockets needed no change | a wrong guess goes back to the site |
| **The gateway forwards, and passes a wrong guess on** | that, and the one saving of routing that shows at p99 | a new name still takes three round trips from the site |

Only the last was built. By `peak`'s shares, about 3% of a site's calls are to far objects for which it has no hint, and 0.5% are to new names.

A host could also have kept a table of each site's present gateway. But a frozen gateway that wakes would then draw a site's events back to itself, unless ways were numbered. With the gateway in the address there is no table.

## Against direct links

`bench peak` at 32,000 requests a second through `dev --rtt 30,80,150 --sites 24 --hosts 4 --edges 1 --stores 1`, so each site had 1,333 and each gateway eight sites. The servers had 28 cores of a quiet machine. There were 160,000 objects, 35 s of warming up and 20 s of measuring.
Packets are TCP's own counts of segments, acknowledgements included, for each request, with its share of 32,000 deliveries a second. Those to and between stores were 0.65 in all runs, and are left out. The first two columns are three runs each in turn. None failed a request.

| | Direct links | A beat in each loop (b3d4af36c) |
|---|---|---|
| Packets at the sites | 2.66; 2.66; 2.64 | 1.63; 1.63; 1.58 |
| Between gateways and hosts | | 1.28; 1.29; 1.34 |
| Warm write above the floor, p50, ms | 8.1; 7.9; 7.4 | 9.9; 9.1; 9.9 |
| The same, p99 | 44; 43; 43 | 25; 18; 29 |
| Delivery, p99 | 25; 21; 15 | 26; 19; 32 |
| Cold write, p99 | 460; 487; 458 | 231; 206; 216 |
| CPU for a request, µs | 458; 451; 421 | 490; 465; 487 |
| Of that, at gateways | | 68; 66; 68 |
| At hosts | 158; 152; 145 | 122; 116; 124 |

The p99 of writes is what passing a wrong guess on gains: about 40 ms, a far site's round trip. A warm read's p99 was 71 to 74 ms either way, and we did not look into it.

**A wrong guess: that each loop could keep the beat for itself,** at 2 ms with sites, 1 ms to hosts and none from them. A run with one lane at each site had 0.73 packets there. But these sites had five lanes each, with a call every 4 ms, so most calls went alone, and there were more packets in all than with direct links.
The beat now belongs to the link, and is twice as slow. **That has not been measured.** By the beats alone, this layout has at most 0.36 packets with data for a request at the sites, and about 0.55 between gateways and hosts. Acknowledgements come on top, and a call waits about 4 ms longer than in the table.

## Faults

| Run | Result |
|---|---|
| 500 simulated seeds with two sites, four gateways and the usual faults, two in five of them at gateways | every promise held, through 4,824 lost gateways and 24,057 calls that were passed on |
| `torture --seed 2 --layout gateways` | every promise held. The longest waits were 2.3 s for a killed gateway, 2.0 for a frozen one, 4.0 for one cut from the sites, 5.5 for one cut from the hosts, 2.6 while all sites restarted, and 4.1 in three isolations of regions. The cuts count the gateway's own clients too |
| [The check from outside](outside-runs.md#a-run-with-gateways) | no loss or wrong answer, and no wait over 6.4 s in the faults of gateways. **The 10 s broke** while JVMs started |

The simulation and torture ran before the beat moved to the link.

**The 9.6 s of a region that was cut off did not come back.** The same command gave 4.2 s. Much else has changed since, so its cause stays unknown.

## A tester's runs

Somebody who had written none of this read it for ways to break its promises, and found two. Each was shown by a test before it was mended, and neither showed on real processes.

- **A late report of presence removed newer sockets.** A direct link keeps the order of all that a lane sends, but two ways do not. A room emptied while its gateway stalled, and opened again by another way. The old subscription's last report then overwrote the new one's.
  The owner now goes by the order in which it started the subscriptions. The simulation's storms had judged presence only at their end, and a room that returns to its gateway says everything again.
- **An event over 64 KiB went to a gateway once for each lane.** It filled its bundle, so no further subscription could join it. For 100 lanes, 1 MiB became 100 MiB on a link that is reset at 128 MiB.
  Large direct messages and raw broadcasts still go once for each lane.

Then four runs on real processes sent their load through the sites: keyed and unkeyed writes, reads, sockets' calls, direct messages, presence, raw sockets, both kinds of stream, slow readers, and Yjs where there were no tokens. The script is not in the repository.
Two runs added results of 8 to 12 MiB and events of up to 1.9 MB. Gateways, sites, hosts and regions were killed, frozen and cut off, and objects moved.

| Run | Cores | Writes | Events received | Longest wait in a fault, s |
|---|--:|--:|--:|--:|
| Three sites, before the two fixes | 3 | 15,083 | 49,223 | 3.1 |
| Three sites, TLS and tokens, a room of 600 | 3 | 25,309 | 584,760 | 4.4 |
| `dev --sites 6`, a room of 1,500 | 8 | 14,469 | 758,564 | 3.2 |
| Three sites, a room of 300 | 3 | 16,164 | 231,608 | **10.1** |

Nothing was lost, doubled, reordered or answered wrongly. The waits leave out those at an edge that was itself down or cut off. In the last run all three sites restarted together, and seven joins then took just over 10 s.
While their JVMs started, the regions' edges answered within 0.45 s. The first site was ready 12 s after its start, and took the whole load. Its median wait was 6 s, and fell steadily to 0.2 s over 14 s. So the cluster was not the limit, and a cold site that is short of cores probably was. No profile was taken.

## What routing costs an edge in a region

Such an edge never meets a gateway's code, apart from one comparison for each parcel of replies. In a profile of `peak` at its full rate, routing, rooms and mailboxes had 6.7% of the samples, or about 5.7 µs, and lookups of homes 2.6%.
No method had over 0.4%. The largest were the fetch of a hint, the mailbox's hand-over and the touching of calls, which all wait for memory. So the budget of 3.5 µs stays missed. `SharedReads` now compares a hash before it fetches another read, which had 0.14%, and was not timed.

## Level gateways, and late ones

In [the first run through 300 sites](three-hundred-sites.md), the traced calls that were slow between site and host were nearly all those of two gateways' sites. Those two machines were short of cores. And since each site chose by a hash alone, one gateway had three times the load of another.

Sites now choose in a fixed order, among the gateways that do not yet have their part. A busy site also races its first two with four echoes a second (`GatewayRace`), and leaves the first if that is 4 ms later on average.
A gateway may be late only for its load, so sites leave at random moments, and stay away for one to three minutes. Both changes ran only together, on other machines than before. A room that always has a call open stays where it is.

## The beats

They have since been [replaced by polls](one-wait-for-company.md).

These are single runs of `peak --scale 0.08` through six sites, on six cores of a busy machine.

| With sites; with hosts, ms | Warm write above the floor: p50; p99, ms | CPU for a request, µs |
|---|--:|--:|
| **4; 2** | 12.0; 25 | 383 |
| 4; 1 | 14.2; 47, probably disturbed | 441 |
| 2; 1 | 10.8; 27 | 453 |

So the beats stay. But a link wrote at the very moment when the loops read their sockets, and so just missed what they passed on. It now writes half a millisecond later, which costs no packet.
We expected 2 ms from that. On many machines, the time between site and host was 17.4 and 17.8 ms before, and 17.5 and 16.9 after, so it gains half a millisecond at best.
