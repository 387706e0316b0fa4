# A repeat got a number that was rolled back

- **Found by** the tester of the clock of retries.
- **How it showed:** A public handler's callee drew a number independently, and rejected with it. A repeat was told another, which was never saved. No release has this.
- **Cause:** The run that judges a repeat made independent calls as a part of its turn. The callee left no step, so that run seemed to have changed nothing, and its own answer was shown.
- **Fix:** The run ends at an independent call that writes.
- **Cost:** Such a call before the check of the sender [shows the first response](writing-call-shows-a-stranger-the-first-response.md#the-guess-goes).
- **Test:** `PublicPathsTest.calleeDrawsANumberAndRejects_aRepeatGetsTheSavedNumber`
