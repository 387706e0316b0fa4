# Bytes and compression are the edge's business

## Bytes

A `byte[]` was base64, a binary frame got 400, and the TypeScript client refused a `Uint8Array`. Only the last option was built.

| Option | Verdict |
|---|---|
| CBOR from end to end | A second format for arguments, fingerprints, stored results and events, and a library in each client |
| A wrapper such as `{"$bytes": …}` | It changes what every existing caller gets, and collides with users' JSON |
| The client says which strings are bytes | A room's events may be either, and `"ping"` is valid base64 |
| A line feed after a value that is bytes as a whole | Chosen. It is the same JSON to every earlier release, survives in stored events and results, and the edge translates |

So links and disks still carry base64, a third more than the bytes, and bytes within a record reach JavaScript as a string. With regions 80 ms apart, a call that stored, emitted and returned 1 MiB took 166 ms in one run, against 91 ms for 100 bytes.

## Compression

Netty's handler for permessage-deflate keeps a deflater for each socket, about 300 KiB outside the heap, and compresses each event for each member. It was rejected on paper: 50,000 members would take 15 GB.

The edge agrees to no context takeover in either direction. One deflater and one inflater then serve a whole loop, and compressed bytes suit every socket. A result's frame starts with the caller's own id, so that start goes as an uncompressed block,
followed by the shared compressed value. A crowd that loads one snapshot therefore compresses it once too.

The compressed forms are held weakly, by the identity of the value. Keeping them in each `Event` would have added up to four uncounted copies to the recent events of every room.

| 500 members, 50 events of JSON, three warm runs each | Bytes for a delivery | The node's CPU for a delivery |
|---|---|---|
| Plain | 3,914 | 50.0, 53.6, 58.8 µs |
| Compressed | 665 | 49.2, 55.6, 54.0 µs |

The two thresholds are estimates, and were not measured. Below 512 bytes a message without a dictionary shrinks little, and fits one packet anyway. Above 1 MiB one message would hold a loop for tens of milliseconds.
A socket that offers no compression takes the old path, after one check of the value's size and last byte. `peak` was not run for this.
