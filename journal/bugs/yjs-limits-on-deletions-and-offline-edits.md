# A Yjs document took no offline edit of over 4 MiB, and no edit past 750 KiB of deletions

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

Both limits are now 32 MiB. A refused edit stays in its client.

## How it showed

By reading. After a large offline edit the socket was closed with 1009, and the client tried again for ever. Past the limit on deletions it is closed with 4409.

## Cause

An edge took a message of at most 4 MiB, and a commit copied all of an update's [staged parts](yjs-large-edit-loses-its-formatting.md) in one turn, which may write 16 MiB.
A document's deletions are one stored value, which every compaction and every handshake reads whole.

## Fix

A socket that may edit takes messages of up to 32 MiB, which count toward the edge's memory as they arrive. The chunks of an update of over 8 MiB stay where they were staged, and the document refers to them until a compaction reaches them.

Storing the deletions in several values was not enough, since each compaction and each page would still have parsed all of them. Past 4,096 they are filed in blocks of
up to 512 ranges, sorted by client and clock, and a turn reads only the blocks near its own clocks. Blocks with fixed borders would need no index, but one long range could then
make any number of them. The first plan sent the blocks after the last chunk, which could give a reader an update's deletions without its insertions. So blocks take their numbers from the same series as chunks, and a changed block gets a new one.

## What is open

A message must still be held whole, three times over while it is staged. So an edge with less than about 1 GiB of heap takes less than 32 MiB, and none takes more.

## Cost

A document may now hold references to staged chunks. A host of d105f5d5 refuses to read such a document until they are compacted, so do not go back to it after an edit of over 8 MiB.

## Tests

`YjsSocketTest.offlineEditsPassFourMebibytes_theyAreSavedAndOutlastCompaction`, whose smaller case was expected to fail before the fix, and did. `OldDocumentTest` compares random deletions with their plain union, with edits between the pages.
An independent review read staged chunks against compaction, expiry and reused ids, and found no damage. Single values of 32 MiB were split within a heap of 512 MiB, but took up to 1.7 s of a thread in one piece.
A message must arrive within about nine minutes, since only its first 4 MiB earn it time.
