# A subscriber never caught up while others kept joining

- **Found by** the tester of clients.
- **How it showed:** A subscriber got the first page of old events, and no more while visitors kept coming.
- **Cause:** `EventFeed` always fetched the oldest page that anybody wanted.
- **Fix:** It sweeps upwards through the wanted pages, and then starts again.
- **Cost:** A newcomer waits for the sweep that is under way.
- **Test:** `DirectMessagesTest.othersKeepJoiningFromTheStart_aSocketStillCatchesUp`. A first version let visitors join every 2 ms, and passed without the fix.
