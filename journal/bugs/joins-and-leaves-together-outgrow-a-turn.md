# A batch with joins and leaves outgrew its turn after independent calls

- **Found by** reading `PresenceHook`, and then shown in the simulation.
- **How it showed:** Four sockets left as four joined, and the hook made 13 calls for each. The turn broke the limit of 100 calls, and its parts applied eight independent calls again.
- **Cause:** Joins and leaves [may each take half](presence-batch-repeats-calls-that-pass-the-time.md) of a turn's calls and time, and one batch could have the full measure of both.
- **Fix:** Their fractions of the safe sizes add up. A batch that exceeds the whole tells its leaves first, and its joins in another turn.
- **Cost:** One more turn for such a batch, if the hook calls independently.
- **Test:** `PresenceFailuresTest.oneCrowdLeavesAsAnotherJoins_noCallAppliesTwice`
