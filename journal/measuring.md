# Measuring

## The problem

In the baseline's runs of `peak` at 70,000 requests/s the generator was 180 to 280 ms late at p99, and up to 500 ms.
Its lateness is part of every wait, so those runs said little about the servers.

**We did not find the cause.** The same generator was never that late again at that load. We found four other faults while looking.

## Looking for it

No server could take the rate, so a throwaway one in C stood in: objects in memory, right answers, 35 ms for a write,
and no remote or dormant calls. The generator had 5 or 6 cores to itself, on a machine that others were using. One run each,
of 10 to 25 s, with the old generator at 70,000 requests/s:

| Guess | Test | Late at p99; at most (ms) |
|---|---|---|
| The collector stalls it | its log: no stall, and at most 240 MB left of 1 GiB | 0.3; 8 |
| Answers come in a burst after the servers pause | one edge stands still for 400 ms | 1.0; 8 |
| The lanes are saturated | 4 of them instead of 6, and a pause of 300 ms | 0.5; 5 |
| Real servers take rare paths, and the JIT starts over | a real, overloaded cluster, and 15,000/s on one lane | 1.2; 14 |
| Checking histories is dear | a profile: reads of all kinds are 3% of its time | |

In the baseline's runs the clients' p99 and the worst lateness were about equal, as if everything had stood still
once or twice. Those were new virtual machines, and memory that was never touched costs up to 3 s a GiB on them. So we suspect the
machine, without proof. The timeline now has each second's worst lateness, so that next time it can be set beside the servers' logs.

## What we found instead

**Connections were opened on demand.** A pause then makes thousands at once. Linux gives `connect` the even ephemeral
ports first, and once those are gone it searches them all each time:

| Connections to one address and port | CPU for one more |
|---|---|
| up to 14,000 | 15 µs |
| 14,000 to 18,000 | 380 to 400 µs |

`peak` has 16,000 to each edge. This was our best guess for the baseline, but at 70,000 it only just reaches the limit, and we could not
provoke it there. Bursts also overflow an edge's backlog. Set-up now opens every connection. `hot-counter` at 50,000 writes/s
against one real cluster on 5 cores, in turn:

| | Failed within 5 s, of 200,000 | Late at p99 (ms) |
|---|---|---|
| On demand | 6,197; 3,595 | 7.4; 14.7 |
| In advance | 0; 0 | 0.3; 1.4 |

The price: an edge's share is fixed, and cannot borrow from the others. And a real crowd does connect on demand, which these
workloads no longer show.

**A hot object's ledger doubled its arrays** under its lock. It now grows by the page. The worst lateness of `hot-counter` at 100,000/s
fell from 28 to 6 ms (one run each, with the other changes).

**Netty's map of ints** probes linearly, and a socket's call ids are consecutive. So removing one walked all that were under way.

**Six lanes** left two of eight cores idle.

## What a request costs

About 40 µs, of which 45% is in `send`, `recv` and `epoll`. The rest is flat. Generational Shenandoah with huge pages took 3.2 and 3.5 cores
where ZGC took 3.4, and was later (1.0 ms against 0.6). We changed nothing. Against the stand-in:

| | Cores given; used | Late at p99; at most (ms) |
|---|---|---|
| `peak`, 62,500/s, like 100,000 on 8 cores | 5; 2.8 | 0.7; 27 |
| `peak`, 94,000/s, like 150,000 on 8 | 5; 3.3 | 1.2; 7 |
| `hot-counter`, 100,000/s | 7; 2.9 | 0.4; 6 |

That last run filled the stand-in's one core, so its waits say nothing: their p50 was 227 ms, and 47 with the old generator.
At 20,000/s a core, against a cluster that was overwhelmed, it was 73 ms late. So points beyond saturation are partly the generator's.

## One set-up, several rates

A stored population could be used again only if the ledgers were stored with it, since the checks know every write. And names
would no longer be fresh. `--rates` goes on with the same ledgers instead, and never draws a dormant object or a new name twice.

In small runs, set-up was bound by the servers. Sending a room's 20 messages at once would be cheaper for them, but the checks rely on those
being applied in order, so that they need no memory.

## Timing a failover

- **Probes would starve everyone else.** HTTP has one call on a connection. A lost region's objects get 16,000 calls a second over
  it, and would hold every connection in under a second. So calls to objects that are down have their own.
- **Clients are told that their edge is dead**, after a second. Letting them guess from silence would also move them in an overload,
  and make those runs easier.
- **A probe must not reach the victim alive.** They leave 250 ms after the signal, the time counts from the signal, and a
  signal that is later than that voids the run.
- **An epoch change proves nothing**, since an idle release makes one too. We read the hosts' count of lost tenancies, and the sum of the
  replicas' Raft terms. Comparing leaders before and after would miss one that was deposed and came back.

The generator is late for a moment when it probes and when the backlog returns: 44, 156 and 168 ms at most in three small runs on two cores, where
compiling the new paths took a quarter of its time. That matters little to the seconds of a failover, but it is in the others' p99.
