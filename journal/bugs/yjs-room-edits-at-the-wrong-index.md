# A TypeScript room read and edited its document at the wrong index

- **Found by** a tester, with the manual's own `append`.
- **How it showed:** After an editor had changed something further up, the room appended in the middle of the text, and `delete(i)` removed another element.
- **Cause:** `YjsCopy.catchUp` marked editors' updates as local, so that Yjs would neither tidy format marks nor give up the room's client id. But Yjs drops its cached positions only after a transaction that is not local. Observers took editors' changes for the room's own too.
- **Fix:** The updates are applied as a peer's. The client id is set after the first load, and only the tidying is turned off.
- **Cost:** That switch is a field of Yjs's transaction, which early versions of 13 lack. With those a read can fail after concurrent formatting.
- **Test:** `yjs-peer.js`, which `YjsRoomsTest` runs.
