# A large batch of joins failed after its independent calls

- **Found by** the tester of the clock of retries.
- **How it showed:** 130 sockets joined at once. Calls that passed the time applied twice, and the last count was taken for a repeat (`last-part-of-a-presence-batch-loses-its-call`). A batch that needed over 10 s was told again for ever (`large-presence-batch-stops-presence-for-good`). No release has these, since 0.3.0 lost the batch.
- **Cause:** The batch outgrew a turn's limits only after it had made independent calls.
- **Fix:** A batch is split before its first independent call, to a size that would take about 25 calls and 2 s by the hook's last turn. That size starts at four.
- **Cost:** Such a hook gets more and smaller batches. One that itself throws after such calls can still show the first two outcomes. `PresenceFailuresTest` has an expected failure for the first.
- **Test:** `PresenceFailuresTest.aCrowdNeedsMoreCallsThanATurnMayMake_noneAppliesTwice`
