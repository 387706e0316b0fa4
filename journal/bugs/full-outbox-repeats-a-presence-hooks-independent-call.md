# A full outbox repeated a presence hook's independent call

- **Found by** the tester of the third record.
- **How it showed:** `onPresence` charged a meter independently, and then met a full outbox. One join was charged 709 times.
- **Cause:** The change was told again every 20 ms, each time under new keys.
- **Fix:** A change that is told again [keeps its keys](presence-timeout-loses-a-batch.md), whatever has stopped its turn.
- **Cost:** None.
- **Test:** `PresenceFailuresTest.theOutboxIsFullAfterAnIndependentCall_thatAppliesOnce`
