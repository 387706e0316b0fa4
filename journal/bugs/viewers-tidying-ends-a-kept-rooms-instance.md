# A viewer's tidying ended a kept room's instance

- **Found by** a tester, with `checks/defects/fixes/viewers-tidying-ends-a-kept-rooms-instance.js`.
- **How it showed:** A viewer's Yjs deleted spare format marks by itself. The viewer stayed connected, but the room's instance ended with its timers and unsaved fields. No release had this.
- **Cause:** The room asked whether such deletions change anything only after `onEdit` had refused them, and that refusal ends a kept instance.
- **Fix:** The room asks first, unless it has already taken an edit from that socket. A viewer never gets that far.
- **Cost:** In a room with a hook, the whole document is read once if a socket's first edit only deletes. Asking before every deletion would add that to each deleted letter.
- **Left:** The hook still comes first for a socket that has edited and then lost that right, and in a document of more than 32 chunks, which is roughly 2 MB.
- **Test:** `YjsRoomTest.aViewersDeletionChangesNothing_theKeptInstanceGoesOn`.
