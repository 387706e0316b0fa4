# A batch with joins and leaves outgrew its turn after independent calls

- **Found by** reading `PresenceHook`, and then shown in the simulation.
- **How it showed:** Four sockets left as four joined, and the hook made 13 calls for each. The turn broke the limit of 100 calls, and its parts applied eight independent calls again.
- **Cause:** Joins and leaves could each take half of a turn's calls and time, and one batch could have the full measure of both.
- **Fix:** A hook that calls independently now [hears of one socket at a time](../presence-as-saved-work.md).
- **Test:** `PresenceFailuresTest.oneCrowdLeavesAsAnotherJoins_noCallAppliesTwice`
