# An admitted socket waited for another's join

- **Found by** the tester of clients, by reading.
- **How it showed:** A socket that `onConnect` had admitted got no old events while another join was out. If that join failed, it got none until the next event.
- **Cause:** `Room.seat` left the catching up to the answer of that join.
- **Fix:** It leaves that only to a batch of sockets that are entering together.
- **Cost:** None.
- **Test:** `SocketsThroughChangesTest.anotherJoinIsOutWhenASocketIsAdmitted_itsBacklogDoesNotWaitForThat`
