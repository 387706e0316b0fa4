# Eight changed calls made the ninth charge twice

- **Found by** the tester of the clock of retries.
- **How it showed:** A retry showed a changed total on eight boards, and then repeated a charge that passed the time.
- **Cause:** All calls shared one limit on trials of the saved readings.
- **Fix:** Each method has its own limit. A call beyond it leaves the saved readings alone, and one that proves not to pass the time is saved at once, so no later retry tries it again.
- **Cost:** A call of the very same method still applies again after eight such trials.
- **Test:** `RetryClockTest`, with boards
