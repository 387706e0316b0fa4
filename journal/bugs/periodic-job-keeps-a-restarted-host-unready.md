# A periodic job kept a restarted host unready

**Found by** a tester, with `checks/defects/late-hosts/periodic-job-keeps-a-restarted-host-unready.js`. No release had it.

**How it showed.** A job called new objects whose turns waited 300 ms, two calls at a time, and rested now and then. A restarted host with idle cores failed `/readyz` for minutes, so a rolling restart stalled.

**The cause.** For 30 s after a claim, `TurnDelays` counts the wait for an object's own turns, since its code may be cold. The host then wants no further objects. `ReturningLoad` took that for a host that does not keep up, and never saw 20 good seconds on end.

**The fix.** From an age of 50 s on, it is enough that the host has not been behind for 20 s on end. That measure leaves out the waits for an object's own turns. 0.4.0 was ready at that age whatever it served.

**The cost.** The objects return as slowly as before, so such a host is ready while others still serve a part of them.

**The test.** `ReturningLoadTest.hostKeepsUpButAJobSlowsTheReturnAgainAndAgain_theWaitEndsWithinAMinute`.
