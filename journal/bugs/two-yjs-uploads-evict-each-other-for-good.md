# Large Yjs uploads and downloads evicted each other for good

Found by the tester of clients and connectors.

## How it showed

Two editors came back with 25 MB of offline edits each, through one edge. Each was closed with 1013 over 80 times, and neither was saved. Eight slow readers of a document of 10 MB fared alike (`slow-yjs-readers-evict-each-other`).

## Cause

When an edge is short of memory, `Holdings` sheds whoever has held some for over 2 s. Every large job takes longer than that. So each newcomer evicted the job nearest its end, whose client came back as the next newcomer.

## Fix

One job on each loop is spared while it is on schedule: it waits only for the cluster, or its client reads fast enough to finish in 30 s. With a minute, as at first, a reader that y-websocket would never let finish was spared again and again (`spared-reader-that-cannot-finish-shuts-out-others`). Its connection is spared with it: without that, the slow readers still got nowhere. Sparing all such jobs would let one client keep all the room.

## Cost

While that job runs, other large requests have less room, and may be refused. The other jobs are still closed with 1013 and start again, until their turn comes.

## What is open

The tester of this fix showed that an upload is spared only once its whole message has arrived. Until then its bytes are its connection's, which counts as dawdling. So uploads over slow lines still evict each other (`yjs-uploads-over-real-lines-evict-each-other`).

## Tests

`HoldingsTest`, and both scripts.
