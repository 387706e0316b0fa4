# Yjs

## The problem

The unmodified y-websocket client has to work, with durable updates. Storing and relaying updates unread would be simple, but not
enough. The log would grow for ever. The server could not tell a client what it already has, so each reconnection would upload the whole
document. And one damaged update would be sent to every client from then on. So the server has to understand updates.

## Who merges

1. **A client uploads a snapshot.** Its copy may lack other people's edits, so this loses data.
2. **The real Yjs, in GraalJS.** An earlier trial showed that this works. We did not build it here, so we have no figures for it. It would add a
   JavaScript engine to every node, for a feature that most do not use. And a `Y.Doc` has to hold the whole document, which turned out to
   matter (see below).
3. **Our own reader and writer of the update format.** Merging needs far less than Yjs does. An update is a set of pieces, numbered by client
   and clock, and a set of deleted ranges, and two updates merge by union. The hard part of Yjs, deciding the order of concurrent
   insertions, happens only in clients. We chose this.

The risk of 3 is a subtle difference from Yjs, so the real package is the judge. A test makes 2,500 random updates of every kind in three
documents, and sends them to a cluster late, repeated and out of order, through several compactions. A new client, and one that returns
with half of the document, must then see what Yjs itself makes of the three. The ordinary run takes three seeds, and 25 have passed.
It is not a proof: with a bug planted that joins two keystrokes although somebody inserted between them, three seeds still passed. That rule
has a unit test of its own.

That test failed at first in 11 seeds of 12, always by an emoji that was whole in our result and broken in Yjs's. The fault was in the test.
A formatting call that changes nothing can cut a surrogate pair in the local copy without producing an update. Two Yjs documents with no
server between them diverged in the same way, in 12 seeds of 12, and in none once each format was a real change.

## The whole document in one turn

The first version (`983362e`) kept one snapshot of up to 4 MiB, and parsed all of it to compact it or to answer a client. It did well on
typing. But a 3.5 MB map of 170,000 small entries made one turn allocate so much of a 1 GiB heap that the host gave up on it. We had bounded the bytes, and forgotten that a parsed entry is many times its encoded size. The tests had not shown
it, because their large document was one long string.

Now a document is a queue of chunks. A compaction merges the recent updates with the six oldest chunks, and appends the result, as a
log-structured file system cleans its segments. A small document is still compacted whole, a large one a part at a time, and no turn handles more than
that. The same map is now a test.

One run of each, on one busy machine with heaps of 1 GiB and no distance between regions:

| | Whole snapshot | Queue of chunks |
|---|---|---|
| 50,000 keystrokes, 1,318,634 bytes of updates: sent to a new client | 228,403 bytes | 228,386 bytes |
| The same document as Yjs itself encodes it | 242,454 bytes | 242,454 bytes |
| The map of 170,000 entries: until another client has it all | the host gave up on a turn | 2.4 s |
| The same: until a new client has it all | never, within 80 s | 1.5 s |

## Awareness

A y-websocket client sends back every awareness state that it receives. A plain relay therefore delivers each change to each client once
for every client. Here a socket speaks for one client only, and its state travels as presence, which is already paced and bounded. The edge turns
each view into the differences from the last. With twelve clients, the test counts no more than one message to each for each change.

## No acknowledgements

The client assumes that whatever it wrote to an open socket has arrived. An edge could retry a refused update, but would have to hold an
unbounded queue during overload. Closing the socket is simpler and always safe: the next handshake compares state vectors, and the client
sends what is missing. The server's state vector stops at the first gap, so a lost update is sent again even if later ones were saved.

## The parts of a large update travel together

An update of 500 kB took 136 ms from one editor to another, where a small one takes 37. We had supposed that this was work, but its parts were staged one at a time, and each waited for a round trip between regions.
The document already refuses a part or a commit unless it has all the parts before, so up to twelve are now sent together with their commit. An update with more parts is still staged one at a time,
because one small frame can fall into very many. `YjsSocketTest` shows that 500 kB of text are saved before any answer has come. It was not timed again.
