# `size()` before a rejection closed a room's sockets

- **Found by** a tester.
- **How it showed:** A kept instance read a map's size and threw `Rejected`. Its raw sockets got 1012.
- **Cause:** The count that `size()` stores was taken for a write.
- **Fix:** Derived values and a constructor's timers do not set the turn's mark.
- **Cost:** None.
- **Test:** `KeptInstanceModelTest` and `kept-instances.test.ts`.
