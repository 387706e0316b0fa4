# A viewer who had changed nothing was refused for good

- **Found by** a tester.
- **How it showed:** Two editors set one key at the same moment. A viewer whose edits the room's hook refuses then got 4409 at each reconnection.
- **Cause:** Every client deletes some things by itself: a map's losing value, what was put into a deleted type, and spare format marks. The room took those for the viewer's edit.
- **Fix:** If a handshake brings only deletions, a room with a hook lays its document out as Yjs would, and looks whether they change anything. If not, it stores them without a hook. A live update is looked at in this way only after a hook has refused it.
- **Tried:** Ignoring refused deletions, as for a reader's token. A real deletion would then be dropped silently.
- **Cost:** Such a handshake reads the whole document once. A hook runs twice for a deletion that it refuses.
- **Left:** Beyond 500,000 structs, or 750 KiB of deleted ranges, such deletions still count as an edit.
- **Test:** `yjs-viewer.test.ts` compares the verdicts with Yjs's own, and `yjs-own-rooms.js` has a real socket.
