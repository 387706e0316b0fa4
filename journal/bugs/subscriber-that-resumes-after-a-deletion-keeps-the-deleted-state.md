# A subscriber kept the state that an operator had deleted

- **Found by** the tester of clients.
- **How it showed:** A subscriber with every event resumed after a deletion, and got no reset.
- **Cause:** The deletion took no event number, so the positions before and after it were the same.
- **Fix:** An operator's deletion skips one number if there were events since the last deletion. Connected subscribers are reset too.
- **Cost:** It needs format 3. An object that deletes itself still has to emit an event to say so.
- **Test:** `DirectMessagesTest.operatorDeletesTheObject_aSocketThatHasEveryEventIsReset`
