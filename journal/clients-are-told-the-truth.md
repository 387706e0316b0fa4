# Clients are told the truth by default

At 0af4bc01 a client could be misled in six ways by ordinary surroundings. Each had a guess at its root: that a proxy shows itself, that an hour is long enough, or that a path arrives as it was sent.

## A proxy repeats a POST

The clients looked for traces of a proxy, and believed `applied: "no"` if there were none. Now they never believe it, unless the refusal is stored under the key or follows from the request alone.
`object_failed` joined that list, because a host records it and sends it only after it has checked the key. `not_found` left it, because a node that is no edge says so whatever an edge did with another copy.

The cost is that overload, a refused token and a wrong clock now end as unknown outcomes. A client with a wrong clock used to repeat its call under a new key, which could have applied it twice.
We considered opaque keys for the shell, whose every call is a client's first, but each would leave a mark for good.

At first the list also had `bad_request`, `forbidden`, `unknown_type` and `unknown_method`, as if those followed from the request alone. They follow from the request and the node: its jar, its allowed origins,
its rules for tokens, and the regions in its map. So a copy that met another node in a rolling change was reported as refused after the first copy had been applied. They have left the list.

- A host looks the key up before it reports such a mistake. That finds an earlier copy, but does not stop a delayed one.
- Recording the mistake under the key would stop it. But a misspelt type would then create an object, a token that may not write would write, and the corrected call could not use the key.
- An edge could mark the few bad requests that no node would ever accept, such as a name that is too long. One code would then end in two kinds of error, for mistakes that no program handles.

The price is that a typing mistake in a write is an unknown outcome. Its message therefore begins with the code and the cause, and says that only a repeated request can have been applied.

## A restored cluster

An `after` without a generation now always gets a reset. The hard part is the program that reloads and subscribes afresh, which would be reset for ever. 0af4bc01 let any next subscriber inherit the generation,
and so believed a second subscriber's lost number.

- Inheriting after a read of the object fails in the same way, since the read may be the other subscriber's.
- Comparing handlers by their source text takes two instances of one component for one subscriber.

So only the very same subscriber inherits, and the generation is now part of the clients' interface. Quillroom's own page made a new handler each time, and would have spun. Such a program now reloads once a second, with right state.

## A proxy normalises the path

The client repeats a risky path in a header, and the edge compares the two. Following the header instead would make every name work behind such a proxy, but would let a client get round the proxy's rules for paths.
Refusing names with slashes in the client would break programs that have no proxy. A query parameter is lost once the proxy has decoded a `?` in the name, so a browser's socket uses a subprotocol.
The check comes before routing, because the name `../../admin` leaves the objects' paths altogether.

## Spellings of a key

The first plan was to normalise at the edge and send the literal form in a new field. But the keys of a turn's calls follow from its own, so half-done work from 0af4bc01 would have paid twice,
and an edge whose map lags would have missed the normal form. Recording both forms would leave a mark for good for each quoted UUID, and the two records could not share a commit.

So the call stays as it was sent, and the host works out the usual spelling. It looks up both, and records the usual one from the second format on. A key in its usual form is scanned once and costs no lookup,
and nor does a new UUIDv7 in any spelling. What 0af4bc01 stored in an unusual spelling is found only by a retry in that spelling.

## Caches

Every response says `no-store`, which is 25 bytes in a head that is built once.

## Clocks that are slewed apart

chrony slews by up to a twelfth, so one clock can count 11 seconds while another counts 13. A host relied on nine tenths of a tenancy, and 11/13 is 0.846. Five sixths would just cover it.
We chose four fifths, which also covers the tenth that Linux allows at most. The cost is that a host stops serving after
1.2 s without a renewal instead of 1.35 s. Trial leases and the listing of objects use the same `ClockRates`. Deadlines, the backup's hold and the key clock were read too, and none compares two machines' intervals for safety.
A name that was never written can now be read while commits take up to 2.4 s, instead of 2.7 s.

The new margin failed a case of `SlowCommitsTest`, with syncs of 1.5 s. So we ran its scenario, 800 writes, for each sync time from 1 to 2 s in steps of 20 ms, and counted the writes that took over 10 s.

| Design | Late writes | Shortest sync with any |
|---|--:|--:|
| The host relies on nine tenths, as before | 352 | 1.56 s |
| On four fifths | 474 | 1.50 s |
| On five sixths | 539 | 1.46 s |
| On nine tenths, and the shard waits a tenth longer | 410 | 1.22 s |
| On four fifths, and the edge takes late answers | 231 | 1.62 s |

The shard's longer wait also failed four cases of that test, one of them a failover within 10 s. Stretching tenancies further changed nothing, which showed that the margin was not the cause. It had only moved
one of the simulation's lost proposals onto the chain of commits by which the shard recovers. An edge then gave an attempt up after 6.5 s, just before its answer came, threw that answer away, and waited a further commit for the resend's.
Now it takes a late success. The last row was measured on a later commit than the others.
