# A kept Yjs room's text froze after a refusal

- **Found by** a tester.
- **How it showed:** After one rejected turn, a `Y.Text` in a field missed all later edits, or kept the refused one, and methods saved that.
- **Cause:** The copy took itself for outdated after any failed turn, while the host kept the instance.
- **Fix:** The copy has no doubt of its own. An edit that the instance sees sets the turn's mark, so its refusal ends the instance.
- **Cost:** A refusal in `onEdit` closes the room's raw sockets, though not its editors'. A project has to be built again.
- **Test:** `yjs-room.test.ts`.
