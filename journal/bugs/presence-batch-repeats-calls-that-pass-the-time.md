# A large batch of joins failed after its independent calls

- **Found by** the tester of the clock of retries.
- **How it showed:** 130 sockets joined at once. Calls that passed the time applied twice, and the last count was taken for a repeat (`last-part-of-a-presence-batch-loses-its-call`). A batch that needed over 10 s was told again for ever (`large-presence-batch-stops-presence-for-good`). No release has these, since 0.3.0 lost the batch.
- **Cause:** The batch outgrew a turn's limits only after it had made independent calls.
- **Fix:** A batch is split before its first independent call, to a size that would take about 50 calls and 5 s by the hook's last turn. That size starts at four, and stays there if the hook needs about that much for any batch. With 2 s, one slow call was enough for that (`rooms/slow-independent-call-tells-four-joins-at-a-time`).
- **Cost:** Such a hook gets more and smaller batches. One that itself throws after such calls can still show the first two outcomes. `PresenceFailuresTest` has an expected failure for the first.
- **Test:** `PresenceFailuresTest.aCrowdNeedsMoreCallsThanATurnMayMake_noneAppliesTwice`

## What is open

After the hook's own throw, the parts draw other ids and read other times. The host cannot see which reading, id or call of the failed turn belonged to which socket, and which to the batch as a whole, so giving them back would be a guess.

Two exact rules exist, and neither was built. Not telling a failed batch again loses its other sockets, as 0.3.0 did. Telling such a hook of one socket at a time is slower than the four that were already reported as a bug.
