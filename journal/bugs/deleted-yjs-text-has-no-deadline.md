# Deleted Yjs text had no deadline

- **Found by** a tester, and the manual admitted it.
- **How it showed:** Text that an editor had deleted was in the stores' files and in new backups long after `--erase-within`.
- **Cause:** Only further edits compacted a document, and the room's last 4,096 events quoted the text.
- **Fix:** A deletion sets the alarm that erases SQL data. Once the room is quiet, or after an hour, its turns drop the events and compact every chunk once. See `SweptYjs`.
- **Why that alarm:** A host of 0.4.0 would hand one of another name to the room's `onAlarm`. This one it runs as an empty sweep, and the room's next deletion sets it again.
- **Why it waits:** A socket that still lacks a dropped event has to connect again, and a pass rewrites the whole document.
- **Cost:** A room with a waiting deletion has a small commit every 5 s or less often, and then rewrites its document. A TypeScript room's copy then reads those chunks again.
- **Left:** A room that deletes nothing more keeps what 0.4.0 left in it. A map's value that has lost a conflict stays until a client's handshake reports it.
- **Test:** `SweptYjsTest` and `YjsRoomTest`. `checks/defects/law/deleted-text-outlasts-the-deadline.js` no longer skips Yjs.
