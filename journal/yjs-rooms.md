# Yjs rooms of one's own

## The problem

The built-in room had no hooks. Indexing a document, letting an agent edit it, and removing an editor all needed a second Yjs client beside the cluster.

## Where the document lives

| Option | Against |
|---|---|
| In `yjs/NAME`, with an application's object that it calls | Two objects, two leases and a transaction for each keystroke |
| In the script, as a `Y.Doc` behind raw sockets | Every keystroke needs Node and the whole document in memory. Java gets nothing. All that the edge has learnt about large updates, followers and deletion would be written again |
| **In the application's object, served by the built-in class** | The class has to run beside another on one turn's state |

`EmbeddedYjs` is the built-in class with a prefix on its fields. An editor's call runs it, and then `onEdit`, on the same turn. Such calls have names with parentheses, so no client can make one over HTTP and pass by `onConnect`.
The package `yjs` is built on the runtime, so the runtime finds it as a service.

The room's events stay the document's updates. The edge could have skipped others, but a document's life is counted in events, and any string looks like an update. So a room may not emit.

## The copy in TypeScript

- **The application passes its own `yjs`.** If `tenure-objects` imported it, a linked package would bring a second copy, whose classes differ.
- **The copy catches up by position.** Usually that is the few recent updates, as they were stored. After a compaction it is the chunks since the last position. Asking by state vector would have read the whole document for each keystroke.
- **Catching up counts as a local transaction.** Otherwise Yjs tidies format marks, which is a write within a read, and drops its client id.
- **The room keeps one client id.** A new one for each instance would reach the limit of 70,000 authors in seven weeks of an alarm that edits once a minute. It is safe because one owner writes, and nothing that is rolled back leaves. After a restore editors may hold later edits under that id, so each generation takes a new one.

## Figures

One run each on `dev`, without distance, on three cores of a busy machine, with the stock client. Medians, in milliseconds. The large runs came first on cold nodes, which is why the built-in room is slowest in them.

| | 12 kB | 350 kB | 3.1 MB, in 170,000 entries |
|---|--:|--:|--:|
| A keystroke from one editor to another: the built-in room | 1.8 | 2.4 | 8.4 |
| the same in a TypeScript room without `onEdit` | 1.7 | 1.6 | 5.6 |
| with an `onEdit` in Java that reads `latestEdit()` | 1.4 | 1.3 | 4.3 |
| with one in TypeScript that reads the `Y.Doc` | 1.8 | 2.6 | 5.1 |
| A method that builds the `Y.Doc`, and appends | 13 | 182 | 1,325 |
| The same once it is built | 4.0 | 4.4 | 7.6 |
| `document()` in Java, returned over HTTP | 6 | 29 | 112 |

## What failed

With the largest document every keystroke took a second. A turn that computes for 600 ms has its process lowered in priority for good, and so replaced. That took the document along, and the next turn built it again.
A turn that loads a large document now keeps its priority, and still has its 5 s.

A tester found three ways round a room's rules. Editors' changes did not pass `onClientCall`. A handshake could store an update with a gap, which showed once another editor filled that, unjudged.
And in TypeScript the room's own `Y.applyUpdate` of such an update succeeded, though only the copy in memory had it. A room of one's own now refuses every gap. The price is that a client which holds one reconnects until it is filled.
