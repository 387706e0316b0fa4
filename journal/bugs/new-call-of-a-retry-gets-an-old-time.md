# A new call of a retry got an old time

- **Found by** the tester of the clock of retries.
- **How it showed:** A first attempt admitted Ann. Its retry admitted Bob, at a time before he had come. No release has this.
- **Cause:** Any new call of that method which passed the time kept the saved readings.
- **Fix:** They are kept only if they lead to a call with a saved key.
- **Cost:** A retry that begins with a member of a set that was never reached pays the others again, as it did in 0.3.0.
- **Test:** `RetryClockTest.aRetryMakesACallForSomebodyElse_thatPassesThePresentTime`
