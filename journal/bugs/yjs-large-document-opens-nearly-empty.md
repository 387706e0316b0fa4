# A large Yjs document with two authors opened nearly empty, and said that it was in sync

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Two authors took turns to write 0.6 MB. A new client then had 16,400 of 656,013 characters, and stayed so
(`checks/defects/yjs-large-document-opens-nearly-empty.js`).

## Cause

The edge sent each page of the document as an update of its own. Compaction rotates the chunks, so pages have gaps in their clocks and are out of
causal order. Yjs puts aside what it cannot place yet, and with gaps it notes too high a clock to wait for, so it never tried again.

## Fix

The edge joins the pages into one update (`JoinedPages`), and sends that as one WebSocket message, in fragments as the client reads (`YjsDownload`). Events
that come meanwhile are held back, or dropped if a later page covers them. Keep-alives and awareness wait until the last fragment is out.

The update is kept encoded, and is charged to the loop's memory for connections, as are the events that are held. Each loop gathers two large documents at a time,
and starts the next up to 5 s later while half of that memory is taken (`YjsLoadQueue`). Otherwise a crowd would fill it, and all would be shed.
A client that has read nothing for 2 s is then closed. Without that, 20 sockets that did not read held up the next visitor of a 10 MB document for 80 s.

## Cost

A document must fit into the edge's memory for connections: an eighth of the heap, and at least 32 MiB. A client that needs more than 30 s to download what it lacks
gives up, since y-websocket sees only whole messages. A crowd that opens large documents waits in turn, and each reads its first page twice.

## Tests

In `YjsSocketTest`: `documentHasSeveralPages_…`, `editsAreCompactedWhileItIsRead_…`, `clientReadsSlowly_…` and `documentIsLargerThanTheEdgesBudget_…`, which
fail on d105f5d5. `YjsLoadQueueTest` covers the queue. The script exits with 0.

`YjsTest.authorsWriteALargeDocumentAndItsOwnerDies_…` runs `yjs-authors.js` with the real packages: three authors make random rich-text edits, with offline
spells and visitors. After each update that any client receives, it must have nothing put aside and only whole edits. At the end each must equal a
document that never met the server. By hand it passed for three seeds of 2 MB and three of 10 MB, each with two kills of the owner's node.

An independent review found that [a deletion between two pages](yjs-room-is-deleted-under-its-clients.md) mixed two documents, which is fixed. Repeated handshakes did no harm (`clientRepeatsItsHandshakeWhileItTypes_…`).
By reading, clients that read slowly but never stop can still make each large load on their loop wait its 5 s.
