# One wait for company in a commit

## The problem

At full size a typical write's commit took [8.5 ms above its round trip](where-the-time-goes.md), where a sync is the limit. We traced every stage from the end of a turn to the release of its reply, on one clock, with code that was not kept.

This is a618a64b's commit path under `counters` at 3,000 writes a second, with three nodes of three host loops and the generator on three cores of a crowded machine. It is one run, and only a lead: most of the hand-overs here are waits for a core.

| Stage, ms | p50 | p99 |
|---|--:|--:|
| In the open batch. Here the edge's poll has the same beat, and has done the waiting | 0.04 | 4.7 |
| To the shard's loop | 0.09 | 3.2 |
| **Until its entry is proposed** | **0.77** | 4.6 |
| To Raft | 0.02 | 6.3 |
| To the follower, with the timer of `--rtt` and the follower's poll | 1.3 | 16 |
| Until a sync begins | 0.23 | 7.9 |
| The sync | 0.60 | 3.8 |
| Until the acknowledgement leaves | 0.26 | 5.7 |
| Back to the leader, with that timer and its poll | 1.2 | 16 |
| Until it is committed, and being applied | 0.14 | 4.4 |
| Applying | 0.20 | 2.4 |
| To the host's loop, and through the gate | 0.17 | 3.4 |

**The leader waited for batches that were not coming.** It took any tenancy with a batch on its way through the log for one that would send on this beat too. But every spare and standby host renews three times a second, and each renewal is on its way for a round trip. With eight such hosts one usually is, so the entry waited its full 1.2 ms. A lone write did too, unless the cores were idle. The same tenancies counted as senders, and more senders make a slower beat. One machine has only two standbys and hid most of this.

**A wrong guess: that the hop from host to leader is the cost,** and that a shard's objects should move into its leader's process. They are there already, wherever nodes are host and store ([placement](placement.md#hosts)). So at full size a batch crosses no network.

## The designs

`BeatModel`, among the store's tests, puts the real batcher between hosts that keep its beat and a follower that makes one sync at a time, in simulated time. A cell has the mean ms from the turn until its sync begins, and then the entries a second. Eight standby hosts renew, or two at `peak`, or 16 beside 20 hosts.

| Writes a second, and their hosts | Sync, ms | As it was | **It waits for batches that are due** | It waits for none | The second, with half the beat |
|---|--:|--:|--:|--:|--:|
| 16,000 in the leader's process, as at full size | 1.5 | 1.81; 480 | **1.18; 478** | 2.17; 954 | 1.40; 1,005 |
| The same | 0.75 | 1.77; 482 | **1.17; 478** | 1.54; 954 | 0.69; 1,005 |
| The same, with a fifth on another machine | 1.5 | 2.12; 543 | **1.35; 481** | 2.12; 954 | 1.44; 1,018 |
| The same, with three quarters on three others | 1 | 2.90; 471 | **2.70; 503** | 2.97; 505 | 1.54; 886 |
| 20,000, as at `peak` | 0.4 | 1.34; 480 | **1.13; 477** | 1.31; 954 | 0.61; 962 |
| 16,000 on three other machines | 1 | 2.45; 383 | **1.59; 579** | 1.77; 944 | 1.24; 1,483 |
| 1,600 on three others, as for a small store | 1.5 | 2.77; 288 | **2.39; 286** | 3.04; 477 | |
| 4,000 on 20 others | 1.5 | 2.08; 467 | **2.00; 477** | 1.93; 477 | |
| 2,000 in the leader's process | 0.75 | 2.82; 275 | **2.25; 259** | 2.53; 477 | |
| 300 | 0.75 | 1.49; 239 | **0.66; 306** | 0.66; 306 | |
| 30 | 0.75 | 0.91; 53 | **0.05; 56** | 0.05; 56 | |

- **Chosen.** The host's beat is the one wait. An entry leaves as soon as it has the batches of the tenancies that bring work on most beats (`DueBatches`). Where most work is the leader's own process's, it waits for no other machine. A late batch leaves at once, where it used to rest for half a beat, and there are still two entries for a beat at most. Renewals and confirmed reads go with the next beat's entry, and so do those other machines' batches.
- **No wait at the leader is slower,** which we had not expected. A beat's second entry waits for the sync of its first, and that is longer than the wait for a straggler. It is the chosen design with `isComplete` always true.
- **Half the beat** gains 0.5 ms on a quick disk and loses on a slow one, for twice the entries and syncs. That was [2 to 3 µs a request](sharing-threads.md#the-switches) at `peak`, whose CPU may not rise. It is the chosen design with half the company in `CommitCadence`.
- **A beat at the leader alone** was not built. A host would send a batch for each pass, which has one or two writes once bundles are served as they come, and every replica pays by the batch.
- **An entry of their own for the other machine's fifth** gave 1.85 ms and 883 entries in the third row.
- **The first form** expected only tenancies that had come on four beats in a row. On busy cores late timers broke those rows, and real nodes made 833 entries a second where they had made 678. It now goes by the usual gap, and is more patient on full cores.

On real nodes, under the load of the first table, the wait until an entry is proposed fell from 0.77 ms to 0.07 at the median, and from 0.86 to 0.36 in the mean. That is one run of each. The other stages moved with the machine's load, so they say nothing, and neither does the CPU. We could not run `peak` or a one-core store on our cores.

**What it costs.** Where a lesser part of a shard's objects is on other machines, those writes still wait twice, for up to a beat each time. Where writes are too rare to fill beats, fewer share an entry by chance: that run made 796 entries and 704 syncs a second, in place of 678 and 603. A confirmed read on a busy shard waits half a beat on average, about as before.

## Two bursts that commits stood behind

**A follower's applying.** It is saved up for 67 ms, which at full size is about 10 ms of work for a node's two followed shards. It ran in slices of 0.2 ms, so that others got their turns. But machines go first in the pool while their turns are brief, so each slice went ahead of the hosts' loops again, and those waited until a further thread was called. Now a follower that keeps up gives way after each slice. One that is 1 MiB behind goes first as before, so a full node cannot starve it.

A rig gave the real pool three hosts' loops and two such bursts, all spinning, and switched four times a second. These are three runs of 20 s on three cores, and so leads.

| A host's loop waits for its turn, ms | Mean | p95 | p99 |
|---|---|---|---|
| The slices go first | 0.15; 0.16; 0.17 | 0.53; 0.77; 0.81 | 1.8; 1.8; 2.0 |
| They give way | 0.13; 0.13; 0.16 | 0.41; 0.39; 0.53 | 1.4; 1.1; 1.8 |

**The far follower's appends.** They were saved up for 24 ms, which at full size is about 180 KB, or 60 packets. At the 17 µs a packet that a store's tunnel took, that holds the network of both machines for a millisecond, and then makes a near follower's sync several times as large. Now a bunch leaves at 48 KiB. By arithmetic that is about 120 more appends a second for such a shard, and the far follower is 7 ms behind in place of 24. We could not time it, since one machine has no tunnel.

## What cannot bound the tail

The slowest 1% of commits took 27 ms, mostly through one machine with stolen cores.

- **The far follower** is 40 to 80 ms further than the near one in four of the five regions. Sending to it at once when the near one is late would help only in stalls that are longer than that and a round trip.
- **Moving the lead** takes it to another region, since the group has one replica at home. Every write then pays 30 ms or more, to spare a few 27.

So that tail can only be cut by moving objects and replicas off the machine.

## What stands in the way

Half a beat, which is 1.05 ms at full size, and the follower's sync. A quicker beat pays only where a sync takes less than its period. Then there are seven hand-overs between loops and threads. The links' polls [are gone](one-wait-for-company.md).

This page accounts for only about half of the 8.5 ms. The kernel also paced the appends, since connections began under BBR, and one machine does not show that. Nor could we measure whether an append waits for TCP's window, which shrinks to what a connection has lately used: this kernel cannot delay packets for a test.
