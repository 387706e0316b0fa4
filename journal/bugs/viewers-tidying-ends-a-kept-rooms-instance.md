# A viewer's tidying ends a kept room's instance

- **Found by** a tester, with `checks/defects/fixes/viewers-tidying-ends-a-kept-rooms-instance.js`.
- **This is open.** A viewer's Yjs deletes spare format marks by itself. `onEdit` refuses that, which ends a kept instance with its timers and unsaved fields. Only then does the room find that it was no edit. The document and the viewer's socket are unharmed.
- **Cause:** An instance that has seen an edit must not outlive its rollback. In 0.4.0 it did, and could save refused text, which was worse.
- **Why it stays:** Telling such a deletion from an edit reads the whole document. Doing that before the hook would add it to every deleted letter.
- **What to do:** Refuse viewers in `onClientCall`, which runs before the document has the edit.
- **Test:** `YjsRoomTest.aViewersDeletionChangesNothing_theKeptInstanceGoesOn_expectedToFail`.
