# A restored room's own copy missed a large offline edit

- **Found by** a tester.
- **How it showed:** `onEdit` let 200,000 characters past the room's limit, and the room's reads lacked them.
- **Cause:** `EmbeddedYjs.changesSince` took equal growth of the events and of the recent updates to mean that nothing else had happened. The large edit added only an event, and the restore's mark only an update.
- **Fix:** It compares only the number of the next chunk, which every compaction and every large update raises.
- **Cost:** None.
- **Test:** `yjs-peer.js`, which `YjsRoomsTest` runs.
