# A time from a read-only callee charged twice

- **Found by** the tester of the clock of retries.
- **How it showed:** A `@ReadOnly` method returned `now()`, and a retry passed another time to an independent call.
- **Cause:** The callee's name had never been written. Such a read runs on empty state, and neither got nor reported the transaction's readings.
- **Fix:** It does both.
- **Cost:** None.
- **Test:** `RetryClockTest`, with an unused name
