# A Yjs document took no offline edit of over 4 MiB, and takes no edit past 750 KiB of deletions

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

The first limit is now 32 MiB. The second is still open. A refused edit stays in its client.

## How it showed

By reading. After a large offline edit the socket was closed with 1009, and the client tried again for ever. Past the limit on deletions it is closed with 4409.

## Cause

An edge took a message of at most 4 MiB, and a commit copied all of an update's [staged parts](yjs-large-edit-loses-its-formatting.md) in one turn, which may write 16 MiB.
A document's deletions are one stored value, which every compaction and every handshake reads whole.

## Fix

A socket that may edit takes messages of up to 32 MiB, which count toward the edge's memory as they arrive. The chunks of an update of over 8 MiB stay where they were staged, and the document refers to them until a compaction reaches them.

## What is open

A message must still be held whole, three times over while it is staged. So an edge with less than about 1 GiB of heap takes less than 32 MiB, and none takes more.

The deletions were left as they are. Storing them in several values is easy, but each compaction and each page would still parse all of them, so a document would end at the limits of a turn instead, and hold up its host on the way.
A fix needs them in chunks by client and clock, and a compaction and a handshake that read only the chunks that they touch.

## Cost

A document may now hold references to staged chunks. A host of d105f5d5 refuses to read such a document until they are compacted, so do not go back to it after an edit of over 8 MiB.

## Tests

`YjsSocketTest.offlineEditsPassFourMebibytes_theyAreSavedAndOutlastCompaction`, whose smaller case was expected to fail before the fix, and did. `deletionsPassTheLimit_…` is still expected to fail.
An independent review read staged chunks against compaction, expiry and reused ids, and found no damage. Single values of 32 MiB were split within a heap of 512 MiB, but took up to 1.7 s of a thread in one piece.
A message must arrive within about nine minutes, since only its first 4 MiB earn it time.
