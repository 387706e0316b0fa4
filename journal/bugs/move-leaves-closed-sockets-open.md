# A move left closed sockets open

- **Found by** the tester of clients.
- **How it showed:** Sockets that were closed just before a move went on getting events. A failover could do the same.
- **Cause:** A close lived only in the old owner's memory, and in one message on a subscription that had ended.
- **Fix:** From format 4 on, `ClosedSockets` saves each close with its turn. The reply to a new subscription brings the lane's closes, and the edge applies them before any event. Delaying the end of the subscription would have mended only moves.
- **Cost:** An object keeps its last 1,024 closes, also after a deletion. If it made more during one subscription, that lane's sockets must connect again when the subscription ends.
- **Test:** `DirectMessagesTest.closeIsLostWithItsHost_theSocketIsClosedBeforeAnyLaterEvent`
