# A subscriber kept the state that an operator had deleted

- **Found by** the tester of clients.
- **How it showed:** A subscriber with every event resumed after a deletion and got no reset. `useObjectState` showed deleted shapes beside new ones.
- **Cause:** The deletion took no event number, so the positions before and after it were the same. An object that deleted itself without an event had the same fault.
- **Fix:** A deletion that emits nothing skips one number, if the object has ever emitted. That is done in `Committer`, which every deletion passes. Connected subscribers are reset too.
- **Cost:** The next event's number is higher by one. It needs format 3.
- **Test:** `DirectMessagesTest.deletionEmitsNothing_aSocketThatHasEveryEventIsReset`. Both `LifeCycleTest`s, `StaleAnswersTest` and `BackupTest` expected the old numbers, and now expect the new ones.
