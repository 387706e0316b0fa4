# A second tab's Yjs deletion was confirmed and lost

- **Found by** the second tester of clients.
- **How it showed:** One tab replaced a value of a map, and lost its edge. Another tab had that change by BroadcastChannel, and deleted the key. That was confirmed, but everybody else kept the old value for good.
- **Cause:** `StateVector.addNeedsOf` read only an update's structs. So the room took a deletion of something that it lacked, and never asked for the update that had replaced the old value.
- **Fix:** What an edit deletes counts among what it rests on. The socket is closed with 1013, and the next handshake brings both updates. A handshake's answer is still saved as it is.
- **Cost:** An edit's deletions are read once more. A tab that deletes what another has not saved yet has to connect again.
- **Tried:** Counting deletions for an `edit` over HTTP too changed its result to a warning, and `DenseUpdatesTest` failed. Such a caller has no handshake, so its deletion is saved as before, and applies when the rest comes.
- **Test:** The fifth update of `MissingNeighboursTest`, and the script of this name in `checks/defects/clients`.
