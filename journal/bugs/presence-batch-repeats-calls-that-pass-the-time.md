# A large batch of joins failed after its independent calls

- **Found by** the tester of the clock of retries.
- **How it showed:** 130 sockets joined at once. Calls that passed the time applied twice, and the last count was taken for a repeat (`last-part-of-a-presence-batch-loses-its-call`). A batch that needed over 10 s was told again for ever (`large-presence-batch-stops-presence-for-good`). No release has these, since 0.3.0 lost the batch.
- **Cause:** The batch outgrew a turn's limits only after it had made independent calls.
- **Fix:** A batch makes no independent call. If it comes to one, [its ids are told one at a time](../presence-as-saved-work.md).
- **Tried before:** Batches of a size that was learnt from the hook's last turn. After the hook's own throw their parts still repeated calls, since the host cannot see which call belonged to which socket.
- **Cost:** Such a hook is slow in a crowd, so `rooms/slow-independent-call-tells-four-joins-at-a-time` shows its bug again.
- **Test:** `PresenceFailuresTest.aCrowdNeedsMoreCallsThanATurnMayMake_noneAppliesTwice`
