# A room that was handed over skipped its first change of presence

- **Found by** the tester of the third record.
- **How it showed:** `onEffect` ran on a room's new host. The `first` change came only with the next call, and erased what that hook had written.
- **Cause:** Only a call or a wake-up queued that change, and a handover brings neither.
- **Fix:** The hooks of an outbox queue it too.
- **Cost:** None.
- **Test:** `FirstPresenceTest.anObjectIsClaimedWithoutACall_theHookOfItsOutboxWaits`
