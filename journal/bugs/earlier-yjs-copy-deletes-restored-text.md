# An earlier copy of a restored room deletes its text again

- **Found by** reading.
- **How it shows:** A page opens a restored room with a new `Y.Doc`, and its cache then loads a copy that differs only by deletions. Those are saved.
- **Cause:** Only a handshake's state vector was checked for the restore's mark, and that was still empty.
- **Fix:** An update that repeats the earlier authors' structs, has deletions and lacks the mark is refused. The edge has the room check a large one too, which it used to leave to the handshake's answer.
- **Cost:** In a room that was once deleted or restored, a large update during the handshake takes a read.
- **Test:** `yjs-restore.js`.

## Still open

If the cache loads after the document has arrived, Yjs sends only the deletions. Those are the very bytes that it sends when the user deletes that text, so no rule on updates can tell the two apart.
The restored document would need other ids than the earlier copy. But applications store those ids, as relative positions for comments and cursors, inside the document and outside it, and a restore would break them all.

`EarlierCopyTest` has the test, which is expected to fail.
