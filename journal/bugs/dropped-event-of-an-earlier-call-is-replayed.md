# A dropped event was replayed

- **Found by** a tester.
- **How it showed:** One transaction called an object twice. The first call emitted, the second called `dropEvents()`, and a later socket got the event.
- **Cause:** Only `deleteObject` dealt with earlier calls' events.
- **Fix:** Both skip them, and their numbers stay used. The test kit now counts skipped numbers too.
- **Cost:** It holds from format 6 on, since an older replica would number the events differently. Open sockets get a reset in place of such an event.
- **Test:** The two classes named `DroppedEventsTest`.
