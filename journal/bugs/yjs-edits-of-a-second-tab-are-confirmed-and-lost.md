# A second tab's Yjs edits were confirmed and lost

- **Found by** the tester of clients.
- **How it showed:** A tab wrote next to a letter that it had only from another tab. Its close was confirmed, but others got only its deletions.
- **Cause:** The room stored updates whose neighbours it lacked, and only a handshake would have brought those.
- **Fix:** The room refuses an edit whose left, right, parent or earlier clocks are missing. The socket is closed with 1013, and the next handshake brings both. That holds for small edits, and from format 4 on for staged ones and those during a handshake.
- **Not taken:** A handshake's answer is still saved, gaps and all. It holds what its client has had to put aside itself, so a refusal would shut that client out for good. An `edit` over HTTP is saved too, and its result says what is wrong. Refusing it broke callers whose requests overtake each other, as in `yjs.test.js`, and they have no handshake. A first version saved staged and early edits and only then closed the socket, which showed others their deletions alone.
- **Cost:** Each edit is read twice more, and the room keeps a state vector in memory. A tab that writes next to another tab's letter before that is saved has to connect again.
- **Test:** `MissingNeighboursTest`, and `YjsSocketTest.editRestsOnALetterThatTheRoomLacks_nobodyGetsItsDeletions_andTheSocketIsClosed`. The test of a document with a gap now makes that gap with a handshake's answer.
