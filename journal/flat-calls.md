# Flat calls, and the edge's tables

## The problem

In a profile of full `peak`, routing at the edge and admission at the host took about 14 µs and 2.7 kB for a request. No line was dear. A call passed a cache of hints with string keys, five maps for its route, two linked lists, a hash table of reads, a builder of 36 fields and a SHA-256.
Nearly all of the time went to fetching those from memory, once for the call and again 35 ms later for its reply.

## What is built

**A call's body is written once.** `CallBody` holds the object, method and key in one array, and the arguments in another. Every attempt shares it. Strings are made only on demand, and the name's hash is computed once.

**`Call`, `Reply` and `Events` are small objects with a flat form.** Each holds its common fields itself, and one protobuf message for the rare ones, which is mostly absent. A receiver in the same process is handed the object.
A link carries a record with fixed offsets, and a pass's records for one address share one frame. `readRecord` checks lengths and UTF-8 once, since two texts that decode to one string would be one name to a shard and two to a host's table. `MessageRules` still judges each message in a frame.

**An ordinary call is one object at the edge.** It is its own attempt, and its own entry in two `OpenTable`s, one of open calls and one of attempts. An id's low bits are its slot, so nothing is hashed or linked. A tick finds slow attempts by scanning an array of times, and touches no other call.
Retries, redirects and lookups are further methods of the same object.

**Hints are numbers in one array.** A hint is filed under a salted hash of 64 bits, and takes 66 bytes instead of 250. A collision can give only a wrong hint, which hosts and shards already survive. What the map and the rosters say of a tenancy is remembered until either changes.

**Shared reads need no table of their own kinds.** A lane has one array of 1,024 reads that are out. A read that loses its slot gets no more company, which costs a call and changes no answer.

**Without tokens the rival key is a flag.** The host derives it only for a key that is not newer than all of its object's keys.

## What each change gained

The profiles are of `peak --scale 0.25` on five cores of a busy machine, one run each. They count the samples whose innermost frame of ours belongs to this mechanism. The kernel's `send` and `recv` took 26 to 28 µs in all of them.

| Version | Edge | Lookups of homes | Host's admission | Encoding | All, µs |
|---|--:|--:|--:|--:|--:|
| Before, at the full rate | 11.0 | 1.4 | 1.3 | 0.9 | 14.5 |
| Flat `Call` and `Reply` | 7.6 | 1.7 | 0.9 | 0.4 | 10.6 |
| With the edge's tables | 5.2 | 0.7 | 1.1 | 0.6 | 7.6 |
| With envelopes on links, and touching | 5.8 | 0.8 | 0.7 | 0.7 | 8.1 |

The first row has another rate and scale, so it overstates what the records gained. The last two differ by less than the noise. **The budget of 3.5 µs is missed.**

`EdgeCosts` runs one lane by itself, with 400,000 names, 12,000 sockets and 32 calls in a pass. These are the ranges of ten rounds in two runs, which took turns. About 0.7 µs of each sending is the program's own fetching of a connection.

| Version | To send, µs | To answer, µs | Bytes |
|---|--:|--:|--:|
| Flat records, with the old layers | 2.0 to 2.3 | 1.7 to 2.0 | 1,040 |
| The edge's tables | 1.3 to 1.7 | 0.8 to 1.1 | 607 |
| The same, touching a parcel's calls before answering any | 1.5 to 1.8 | 0.8 to 0.9 | 607 |

Touching changes only the answering, where it gains about 0.1 µs. The difference in sending shows how much these runs wander.

As protobuf, events took 0.8 µs in the last profile, with the host's building of them. Their flat form was not timed.

## What limits it

- **A miss costs 300 to 700 ns here,** since ZGC's heap has small pages on this machine. An HTTP call misses once for its hint. A socket's call misses for its seat, its room's calls and its subscription, one after another. Both miss again for the answer.
- **A name that an edge has not seen costs a lookup.** In a run of 45 s that is 5 µs for the average request, of which 3 are the directory's read of RocksDB. It falls as a run goes on, so a second cache of homes at the directory was not built.
- **With tokens,** a keyed write needs two SHA-256s at the edge, and its caller and keys are rare fields. That took 1.1 µs.

## What was tried, and what was not

**Records as views of an envelope's bytes** were the plan. They were not built. Within a process they would add a copy of every result and argument, where a reference costs nothing. On a link each record is copied out of the reused buffer anyway. And the simulation would have seen only envelopes, and could no longer lose, delay or forge one call.

**The records are still protobuf `Message`s.** `FlatMessage` answers reflection through a generated message with the same fields. That costs 150 lines, and spared changing the type of every outbox and receiver. It also lets the simulation's forger mutate every field as before.

**The first table of hints looked at eight places and no further.** At its full capacity it then lost an eighth of its hints, which a test of a failover under 10,000 objects found. The table is now at most half full, and loses none below its capacity. At first it counted uses only once it was full, and so evicted a fifth of the busy names at that moment.

**Dropping a call whose client had gone, during a failover,** was built and removed. A client that has closed only its half of the connection looks the same, and is owed its answer. Only a call that has waited for admission is refused for that.

**Routing a pass's calls together,** so that the fetches of their hints overlap, was not built. It could gain at most 0.3 µs.

**A gateway** can pass a `CallBody` on unread. The rare fields are parsed where a call comes in, because the rules of who may send what depend on them.

**Limits.** Three queues now share `FairQueue`, and three share the rule of `SlicedWork`. `AdmissionQueue` and `MethodQueue` share by open calls and by time, and stay apart. The four windows are not merged: they steer bytes, requests, calls and load by different signals, and no measurement yet shows that one rule would serve all.
