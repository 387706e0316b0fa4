# A room that was handed over skipped its first change of presence

- **Found by** the tester of the third record.
- **How it showed:** `onEffect` ran on a room's new host. The `first` change came only with the next call, and erased what that hook had written.
- **Cause:** Only a call or a wake-up queued that change, and a handover brings neither.
- **Fix:** Every turn asks whether that change has run, just before its code would. If not, it is held back, and the change is queued.
- **Cost:** Such a hook takes effect up to a second later.
- **Test:** `FirstPresenceTest.anObjectIsClaimedWithoutACall_theHookOfItsOutboxWaits`
