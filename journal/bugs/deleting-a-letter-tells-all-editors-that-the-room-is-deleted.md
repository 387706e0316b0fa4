# Deleting a letter told all editors that their room was deleted

- **Found by** a tester, with `checks/defects/fixes/deleting-a-letter-tells-all-editors-that-the-room-is-deleted.js`.
- **How it showed:** 5 s after any deletion in a quiet Yjs room, every editor was closed with 4404. No release had this.
- **Cause:** The new sweep of deleted text drops the room's events. An edge takes dropped events for a deletion, whether it hears of them live or in the answer to a join.
- **Fix:** A host tells edges nothing of a sweep. The sweep saves what it has dropped in `DroppedEvents`, so that a join names only the last real deletion. A socket that lacks a dropped event learns that from storage, and connects again. Sweeps wait for format 6, since a host of 0.4.0 would read the lease's number as a deletion.
- **Cost:** A join of a room with dropped events reads up to two more cells. During the upgrade, a room with a waiting deletion has a small commit each minute.
- **Left:** While some socket of a room is behind, its edge holds recent events in memory, and may still give a swept one to a subscriber that asks for it.
- **Test:** Three in `YjsSocketTest`, whose names have `Swept` or `Sweep`.
