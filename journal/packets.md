# Where packets are the cost

## The problem

Everything so far was tuned on one machine, where a message is a system call. A large cluster runs on virtual machines whose network is a tunnel in user space, paid for by
the node's own cores. We wanted to know what each role costs there, at the load that it gets in `peak-cluster`.

The machines differ by up to a half in speed, and their hosts were busier at some times than at others. Unless said otherwise each figure is one run of 30 s, after 30 to 65 s of warming up.
CPU is that of all the machine's threads, from `/proc`, in percent of one core. Waits are in ms above the floor.

## What a packet costs

A bare echo in C, 256 bytes, at random times over 20 to 160 connections. The CPU is the echoing machine's.

| Round trips a second | One core | p50 / p99 | Round trips a second | Eight cores | of which the tunnel's one thread | p99 |
|---|---|---|---|---|---|---|
| 1,000 | 25 | 1.5 / 3.3 | 4,000 | 91 | 25 | 3.9 |
| 2,000 | 31 to 36 | 1.3 / 3.1 | 16,000 | 156 | 52 | 3.8 |
| 4,000 | 45 | 1.3 / 5.6 | 32,000 | 181 | 69 | 3.5 |
| 6,000 | | 1.7 / **41** | 64,000 | 190 | 75 | 5.0 |

The tunnel costs several times what the process does, and it batches by itself as the load rises. Once a one-core machine is about 60% busy, time is stolen from it and its p99 goes.
We guessed at a quota outside the machine, but the load seen from outside was only 5 points higher, so we do not know why.

**The same packets in bursts cost half.** With 4,000 a second sent once every 2 ms, one core was 29% busy instead of 45. With 16,000, eight cores were 55% busy instead of 156.

**BBR stalls small messages.** It is these kernels' default, and now and then allows only four packets in flight. At 400 messages a second over 80 ms, the p99 was 118 ms with BBR and 83 with Reno, side by
side; at 250 over 30 ms, 34.6 and 31.0. Links now ask for CUBIC, and [do so before they connect](one-wait-for-company.md#links-were-paced).

**A sync costs as much as several round trips.** Appending 3 KB and syncing took 1.5 ms, and 1.04 ms of CPU, on ext4 with a journal over a loop device; overwriting took half of each. On the root disk it was 0.74 and 0.57, and overwriting saved a fifth.
So [recycled files](log.md#plain-files) would pay on some disks after all. We did not build them.

## Edges

One core each, at 1,333 requests a second and about as many deliveries.

| | Hosts | Machine | Packets a second, in and out | Write, p50 / p99 |
|---|---|---|---|---|
| As it was | 1 | 63 to 66 | 8,900 | 10 / 37 |
| **One thread for clients and links, and no BBR** | 1 | 52 to 57 | 7,600 | 10 / 18, 11 / 17 |
| That, reading every 2 ms instead of 1 | 1 | 41 to 60 | 7,200 | 11 / 20, 12 / 20 |
| That, every 4 ms | 1 | 52 to 56 | 7,500 | 13 / 23, 14 / 31 |
| One thread | 4 | 59 to 67 | 9,200 | 13 / 46, 14 / 40 |
| That, every 2 ms | 4 | 61 to 66 | 9,000 | 15 / 39 |
| That, every 4 ms | 4 | 56 to 59 | 8,700 | 18 / 31 |
| **Four such edges on one machine of four cores** | 4 | 51 a core | 8,000 each | 12 / 20 to 27 |

The first row had seven edges and the next three had six. The host's threads and its links changed after the first too, so that gain is not the edge's alone.

**A wrong guess: that a slower beat would halve an edge's cost, as it did the echo's.** An edge can bunch only what it sends. What arrives wakes the tunnel all the same, and half of the packets
arrive: requests, replies, and the clients' acknowledgements of deliveries. Giving the edge's thread a higher priority than the tunnel, so that a burst is not interrupted, changed nothing either.

So the process is under a third of its machine's work, and a one-core machine is too small for this load. The same edges do well if they share machines, and so a tunnel.

## Hosts and stores

A busy links thread now reads its sockets on a beat, as an edge's threads [did already](edge-speed.md). The beat is 1 ms at most, and at most two of the shortest round trip that the node has seen. So there is none
on one machine, and a lone client's calls come further apart than it. We did not measure it by itself.

**A large node needs only one links thread**, though we had expected to give it several. An eight-core host and store was called by 300 stand-ins for edges, on counters, 60% writes:

| Calls a second | Machine | Tunnel's thread | Links thread | Three host threads | Read, p50 / p99 |
|---|---|---|---|---|---|
| 27,000 | 274 | 60 | 45 | 54 | 3.0 / 11 |
| 45,000 | 309 | 70 | 57 | 50 | 3.7 / 14 |

The old defaults would have given it one host thread. They were a third of what a machine can use, because `dev` puts three nodes on one. Now `dev` says so, with `--cores`.

**Hosts keep their leader's beat.** Each kept its own clock's, so a leader got batches at all times and made an entry every 2 ms. Every answer now carries the leader's clock, and a host sends on that clock's beat (`Rhythm`). The leader waits 1.2 ms for the other hosts.

| Four hosts with clocks of their own, 8,000 requests/s | Entries a second, the directory's included | The near follower's machine | Write, p50 / p99 |
|---|---|---|---|
| Each its own beat | 517 | 68 | 16 / 48 |
| **The leader's** | 307 | 50 to 57 | 13 / 46 |

**One-core stores** are the dearest part of a cluster of small machines, and pay by the entry. Three of them each led a shard of three hosts at 2,667 requests a second, and followed the other two. The distances were pretended.

| Batches leave | Disk | Stores' machines | Write, p50 / p99 |
|---|---|---|---|
| Every 4 ms, each host by its own clock | loop device | 63, 81, 84 | 41 / 92 |
| Every 4 ms, together | loop device | 61, 81, 83 | 40 / 91 |
| Every 8 ms | loop device | 72, 78, and one not read | 27 / 73 |
| Every 8 ms under strain, and links read every 2 ms | loop device | not read | 25 / 63 |
| Every 8 ms under strain | root | 61, 72, 76 | 22 / 62 |
| Every 8 or 16 ms under strain (`35c8032`) | root | 56, 58, 66 | 27 / 87 |
| **Every 8 ms after three seconds of strain** | root | 59, 66, 69 | 20 / 54 |

*Strain* is that a tenth of the batches take 8 ms longer than the quickest (`Relief`). At first that was a running mean, which one stall of 40 ms would have tipped, since it makes every batch in flight late. Now it takes three bad seconds in a row.

None of these meets the target of 25 ms. Such stores carry the load, and no more can be said for them. The far follower already hears only [every 25 ms](log.md#fewer-wake-ups), and we left that.

## Relays

We had expected to need nodes that forward an edge's calls, so that they share packets. We did not build them. The figures above bound what they could gain:

- **For far regions**, a tenth of an edge's calls go to four regions: 33 a second to each, so nothing coalesces on the way to the relay, and the edge saves nothing. A large host saves at most a tenth of its packets, and has room already.
- **Within a region**, an edge with one peer instead of four is 5 to 10 points less busy. On one core that is the difference between a p99 of 18 and of 40, so this is close. But it adds a fourth hop to three calls in four, and
  a second place where messages get lost. Sharing a machine gave as much, for nothing.
- **With small machines only**, a one-core relay can make about 3,000 round trips a second, and a region has 80,000 calls. That is dozens of relays in each, too many for anything to coalesce between them and 50 hosts.

## Idle links

In a large cluster a link that has carried nothing for two minutes is closed. Reporting that as a loss would make edges take hosts for dead, so both ends say farewell, and whatever is sent meanwhile waits for the next
connection. An end whose farewell is not answered reports a loss as ever. `Standbys` names the links that stay, and are made in advance. All connections now tick on the same second, and wake their thread once.

The first version counted a new connection as one in use, so an edge would have warmed its standbys' standbys, and so the whole cluster. We found that by reading.

A review found two more faults, and each has a test that failed.

- An end that had said farewell asked for no more signs of life. If it heard anything but the answer, and the peer then died silently, the link hung for good: it sent nothing, dialled nobody and reported no loss.
- After the farewells, one end could drop messages, because its own answer never came or its next dial failed, and the other never heard. An edge would then wait 6.5 s for a lost reply. The end that dropped them
  now says so first thing on the next connection. It says nothing after an ordinary break, which both ends see: a second report would only void the calls that were resent after the first.

## What it cost `dev`

Eight cores, before and after, in turn. "After" has other changes of the same hour too.

| | Before | After |
|---|---|---|
| A lone client, writes a second | 315, 278 | 316, 253 |
| `peak` at 10,000 a second: write p99 | 13.1, 12.9 | 13.2, 9.9 |
| and cores | 3.5, 3.6 | 3.7, 3.3 |

## A bug that the new timing found

The simulation's seed 78 began to fail: after its faults, an object with 15 calls waiting refused 7. It had served one call after a wait of 2.4 s, and two more after waits for its shard, and so took its pace to be under 4 a second.
A quick object that has stood still for a second now gets the allowance of a new one (`Backlog`).

Seed 895 later showed a hole in that, when a change to sockets had shifted the draws. The object stood still 10 ms after its queue had formed, so it had no pace yet by which to count as quick. Now the calls
that it served before the wait give it one. That is not the end of it: of seeds 1 to 24,000, two had such refusals before these changes, and 6762 still had, until [the mechanism was replaced](one-model-of-flow.md).
There, faults in a row leave 600 calls for an object that serves 90 a second. It refuses 420 of them, with `applied: "no"`, where the simulation demands that a light load only wait. They would have taken seven seconds.
Excusing any queue of held-up calls that can be served within 8.5 s did not cure it, and we did not keep that.
