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

## Uploads over slow lines

The tester of this fix showed that an upload was spared only once its whole message had arrived. So none of 14 uploads over slow lines was saved (`yjs-uploads-over-real-lines-evict-each-other`).

- A socket's connection, upload and download are now one job. It is also on schedule while a large message arrives at 128 KiB/s or more.
- When the spared job needs room to grow or to send, other large jobs give way. It used to be closed itself.
- No job is spared for over five minutes at a stretch.

One upload is now saved every 9 s, where each needs 8 s. A writer that keeps that least pace can hold the place for four minutes.

The second point first made `spared-reader-that-cannot-finish-shuts-out-others` fail: its edit took 17 s instead of 6. The network's buffers take megabytes at once, so a hopeless reader seemed on schedule, and had been closed only by luck.
`ReadingPace` now also demands the rate after the first second.

## Tests

`HoldingsTest`, `ReadingPaceTest`, `YjsSocketTest`, and the four scripts.
