# A move left closed sockets open

- **Found by** the tester of clients, with `clients/move-leaves-closed-sockets-open`.
- **How it showed:** 9 of 200 sockets that were closed just before a move went on getting events. A failover could do the same.
- **Cause:** A close lived only in the old owner's memory, and in one message on a subscription that had ended.
- **Fix:** From format 4 on, `ClosedSockets` numbers each close and saves it with its turn. A room counts those that it has seen. The reply to a new subscription brings the others, and the edge applies them before any event. A join that another owner answers makes the room subscribe afresh, since its event number alone would let closed sockets read on from storage.
- **Not taken:** Delaying the end of the subscription would have mended only moves. A first version raised a room's count only when it subscribed. Then a failover dismissed every socket of an object that had closed 1,024 others, however long ago. Now each lane hears of each turn that closes.
- **Cost:** A close writes two rows, and its turn sends one more message to each lane. A new subscription may load a row. An object keeps its last 1,024 closes, also after its deletion. A room that has missed more closes all its sockets with 1013.
- **Test:** `DirectMessagesTest.closeIsLostWithItsHost_theSocketIsClosedBeforeAnyLaterEvent`, and the two tests after it.
