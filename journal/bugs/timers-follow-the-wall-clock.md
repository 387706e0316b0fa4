# Timers followed the wall clock

- **Found by** a tester.
- **How it showed:** A timeout of 60 s ran after 1.4 s when the clock was set forward, and an interval stood still when it was set back.
- **Cause:** `Timers` had the clock of `now()`.
- **Fix:** They count the monotonic clock's nanoseconds. In the test kits they still go by the clock that the test moves.
- **Cost:** None.
- **Test:** `InstanceTimersTest`.
