# One throw lost a whole batch of joins and leaves

- **Found by** a reader of the documents.
- **How it showed:** If `onPresence` threw for one socket, up to 999 others' joins and leaves were lost with it, and a stored roster stayed wrong.
- **Cause:** A batch was told once, whatever became of its turn.
- **Fix:** A batch whose turn threw and left nothing behind is told again in halves.
- **Not chosen:** Another `first` change would make the object forget what it has stored about open sockets. Timeouts, stops and independent calls were [dealt with later](presence-timeout-loses-a-batch.md).
- **Cost:** A hook that always throws runs once for each id. The id for which it throws is still lost, as a call that throws is.
- **Test:** `PresenceTest.theHookThrowsForOneSocket_itStillHearsOfTheOthersInThatBatch`
