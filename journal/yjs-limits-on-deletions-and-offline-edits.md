# A Yjs document takes no edit past 750 KiB of deletions, nor an offline edit of over 4 MiB

This bug is still open. The edit is refused with a close code, and stays in its client.

## How it showed

By reading. The socket is closed with 4409 in the first case, and with 1009 in the second, in which the client tries again for ever.

## Cause

A document's deletions are one stored value, which every compaction and every handshake reads whole. And an edge takes a message only whole, and of at most 4 MiB.

## Fix

None was tried. Large updates are now [staged in parts](yjs-large-edit-loses-its-formatting.md), so the second needs an edge that stages a message while it arrives, and a commit that does not copy the parts.
The first needs the deletions in chunks, and a handshake that compares them a chunk at a time.

## Cost

None.

## Tests

`YjsSocketTest.offlineEditsPassFourMebibytes_…` and `deletionsPassTheLimit_…`, which are expected to fail.
