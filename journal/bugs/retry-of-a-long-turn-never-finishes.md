# The retry of a long turn never finished

- **Found by** the tester of the clock of retries.
- **How it showed:** A turn called for 5.6 s before it passed the time. Every retry got 504. No release has this.
- **Cause:** Each retry ran that part twice, once with the present time and once with the saved readings, within one deadline.
- **Fix:** The run that is thrown away extends the deadline, by up to 20 s in all.
- **Cost:** The client may get a 504 for that retry, and the result with the next.
- **Test:** `RetryClockTest.aTurnNeedsOverHalfOfItsTimeBeforeTheCall_aRetryFinishesIt`
