# Routing round partial partitions

## The problem

When two regions lost each other while a third reached both, no node had failed, so nothing failed over. An owner kept its lease, and went on
serving the edges that reached it. Calls from the other edges failed for as long as the cut lasted, and their sockets were closed after about 20 s.
The same happened when a host lost one edge. `torture` had both faults, but only reported their waits, and the guarantees listed them as exceptions to P5.

## Options

| | For | Against |
|---|---|---|
| Move the owner to a node that reaches both sides | no new path for messages | An object's callers are on both sides, so somebody must know who reaches whom. Every shared object fails over twice. It does nothing for the directory, for questions to shards, or for reports |
| Let hosts forward calls and events | simple for calls | Each of six protocols needs forwarding of its own, with its own rules for order and loss |
| Forward single messages through a third node | one mechanism | The relay speaks for the sender, so the check of each message against its sender's certificate is lost. So is the check for two processes with one id, which needs a connection |
| Tunnel a connection over new TCP connections, as HTTP CONNECT does | TCP does the flow control | Every attempt costs two connections and their handshakes, and most attempts are for peers that are simply dead |
| **Tunnel a connection over the links that exist** | An attempt is one small frame. The relay keeps no state. TLS and hellos run from end to end | needs a window of its own, and encrypts twice |

We built only the last. The others were set aside by argument, and not by measurement.

## How it works

No role was changed. A `Tunnel` is a Netty channel that gets the same pipeline as a socket, so the preface, TLS, `MessageRules` and
`IncarnationGuard` apply to it without knowing of it.

**Noticing.** A connection that has sent something and heard nothing asks for a sign of life after one to two seconds, as it always did. If
that takes more than another second, or a dial fails or takes a second, the link looks for a detour. It does not give up the direct way any sooner.

**Telling a cut from a death.** Probes go to the peer through up to three relays: one in its region, one in ours and one in a third. Only an answer starts a tunnel.
For a dead peer nothing else happens, and no failure detector waits for the search.

**No storm.** A lost region and a region behind a cut look the same at first, and in the largest cluster each is 333 peers. A fixed rate is
either too slow for the cut or too costly for the loss. So each node searches for four peers a second, and every success buys two more searches. What a
relay passes on never makes it dial in search of a detour of its own, or else the search for one dead node would spread from relay to relay for ever.

**Order and loss.** A move onto a detour closes the direct connections and is reported as a lost link at both ends, so whatever the network has held up is never
delivered. The move back uses the farewells that already closed idle links: both ends stop sending, see that everything has arrived, and
go on directly. That pauses the link for one round trip. Only the end that dialled starts it, because under a one-way cut the other end gets hellos on
a connection that does not work. If both ends dial at once, a loss may be reported although there was none.

**Bounds.** A tunnel has at most 4 MiB on its way. A link holds at most 16 MiB for others, in a queue apart from the node's own messages, and drops the
rest, which closes the tunnels concerned.

## Measurements

All are from one machine whose 32 cores were overloaded by other work, with regions 30, 80 and 150 ms apart. This is `torture` with seed 2 in the separated layout, once
for each version. The time is until every probed counter had taken a write through every edge. The old version's cuts were ended after about 22 s.

| Cut | At 0476bc1 | Probes that failed | Sockets closed | Now | Failed or closed |
|---|---|--:|--:|---|--:|
| Two regions, silent (twice) | never | 129 of 1,008; 116 of 936 | 6; 6 | 3.6 s; 3.4 s | 0 |
| Two regions, with resets | never | 129 of 993 | 8 | 1.2 s | 0 |
| A host and one edge, silent | never | 66 of 1,020 | 1 | 3.2 s | 0 |
| A host and all edges, silent | 5.6 s, by moving | 0 | 0 | 3.0 s | 0 |
| A host and all stores, with resets | 3.0 s, by moving | 0 | 0 | 0.6 s | 0 |

With TLS, silent cuts between regions took 3.4 and 4.0 s, and a one-way cut 4.4 s. After the cuts in the table healed no probe failed, and the slowest took 0.4 s.

Those runs had a tenancy of 2.5 s. At a1079df, where it is 1.5 s, two regions were bridged after 3.8 s when the cut was silent, 4.0 s when it was one-way, and
1.6 s with resets, all with TLS and with no failed probe. A host that silently lost the stores was replaced or bridged after 2.4 s.

**A real failover is no slower.** We ran the same seed at a1079df with and without `--no-detours`, side by side. It cut a region off six times, and then lost one for good.

| Until all were served again, in seconds | | | | | | | Lost |
|---|--:|--:|--:|--:|--:|--:|--:|
| With detours | 3.4 | 3.2 | 2.2 | 2.2 | 2.8 | 2.0 | 2.4 |
| Without | 4.0 | 3.4 | 2.6 | 2.2 | 3.0 | 2.2 | 2.4 |

Torture looks every 0.2 s and the machine was noisy, so we read no gain into this.

In a trial of the transport alone, one node talked to 300 in another region, with 19 others as possible relays, all in one process.

| | |
|---|---|
| The regions are cut: all 300 answer again after | 4.1, 3.7 and 3.8 s |
| The cut heals: all are direct again after | 0.5, 3.2 and 3.3 s |
| Losses that were reported on those returns, of 300 links | 6, 0 and 0 |
| The 300 are lost altogether: the node's probes in 30 s | 243, and no tunnel |
| One tunnel over a round trip of 230 ms carries | 14.5 MiB/s |

## What went wrong on the way

- **Preferring relays that are already connected was a trap.** The first probe connected one candidate, which from then on was the only one tried, though it
  did not reach the peer. Now at least three of each kind take turns.
- **TLS began before the preface.** A tunnel was active from birth, unlike a dialled socket, so the TLS handler started as soon as it was added. Plain `torture` had passed.
- **One end was not told of a loss.** Under a one-way cut the peer accepts our hello and sends on a connection that we never hear. The failure of our dial used to
  report that, but the tunnel now came first. We found it by asking why a test still passed with its rule taken out.
- **Two old faults lost their point.** `host-without-stores` and `host-without-edges` were there to make an owner give up its objects, and a detour now
  spares it that. `no-detour-to-stores` and `no-detour-to-edges` put two relays between the sides, and so still test it.

## What is left

- We had hoped to delete the edge's `contests` and `UnreachableOwnerDetector`. They stay, because they are all that helps when no single relay joins two nodes.
  They now [help an edge while others keep calling the owner](bugs/edge-cut-from-a-busy-owner.md) too.
- If few nodes of a large region reach both ends, they are [found late](bugs/search-misses-the-only-relay.md).
- A node that starts, or returns from isolation, is sometimes reached through a relay a moment before it is reached directly. That costs one more report of a lost link.
- Noticing a silent cut takes two to three seconds, counted in the connections' ticks of a second. That is longer than a tenancy, so a host that is cut from its shard's
  leader may lose its objects before its detour is there.
- A link that loses many packets takes a detour only [from 30% on](bugs/lossy-region-keeps-its-objects.md).
- Relays are chosen without regard to their load, and the third region carries all that crosses the cut. We have not measured a cut at full load.
- The simulation replaces `net`, so it has no detours, and its cuts are those that no relay bridges.
