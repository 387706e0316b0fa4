# A deploy failed reads on sockets

- **Found by** the testers of clients and of the operator's tools.
- **How it showed:** A socket sent a read and then a write without waiting. About ten such reads got 503 in each deploy. Moves did the same.
- **Cause:** When a subscription ended, the edge stopped listening for its answers. A read leaves no record, so it cannot be repeated once a later write may have run, and every write that had been sent counted as such.
- **Fix:** If a read is in that position, `SocketCalls` waits for the old owner's answers before the room subscribes again. The read then has its result, or the owner has said that the writes behind it did not run. Holding each write back until the reads before it are answered would have covered failovers too, at a round trip for each such pair.
- **Cost:** Such a room subscribes again later, by at most 3 s. A read still fails if the owner dies or the link breaks.
- **Test:** `SocketsThroughChangesTest.objectMoves_eachReadSeesJustTheWritesBeforeIt`
