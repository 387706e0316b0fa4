# A second tab's Yjs edits were confirmed and lost

- **Found by** the tester of clients.
- **How it showed:** A tab wrote next to a letter that it had only from another tab. Its close was confirmed, but others got only its deletions.
- **Cause:** The room stored updates whose neighbours it lacked, and only a handshake would have brought those.
- **Fix:** `Yjs.edit` refuses an update whose left, right, parent or earlier clocks are missing, and the socket is closed with 1013. `restore` and `commit` save theirs and report the gap, and the edge then closes the socket, unless the update was a handshake's answer. Refusing an answer would shut out for good a client that lacks the letter too.
- **Cost:** Each edit is read twice more, and the room keeps a state vector in memory. After a large or early update with a gap, others see its deletions alone until that handshake.
- **Test:** `MissingNeighboursTest`
