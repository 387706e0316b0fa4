# A late host kept its objects beside idle standbys

**Found by** a tester, with the check from outside and `checks/defects/waits/restarted-host-is-swamped-beside-an-idle-standby.js`.

**How it showed.** A restarted host shared its core with seven busy processes. It was handed more objects than it could serve, and writes waited 21 to 50 s while two warm standbys had room. Its `/readyz` passed after 50 s whatever it served, so a rolling restart would then stop a standby.

**The cause.** The standbys double their pace while the host keeps up. Its word that it is behind reaches them only after they have sent too much, and nothing sent an object back. Its turns queued beside its loop, as those of a costly method, and were refused after 4 s. Each refusal costs a write those 4 s and one more, so the longest waits are probably of writes that were refused several times. Our run of the old code reached only 8.4 s.
Meanwhile its timers were only 3 to 7 ms late on average, since the kernel prefers a thread that has slept. `Starvation` looked only at timers and at gaps of over 30 ms, so it saw nothing. `Relief` needs another host in the same region.

**The fix.** The host measures how long calls wait for it, and [stands aside](../lateness.md) if the hosts that are next in line would be quicker. `/readyz` has no time limit any more.

**The cost.** Each host has twenty more timers a second. A host that cannot carry its load stays unready, and so holds a rolling restart up. While it stands aside, its objects' writes may cross to another region.

**The tests.** `RespiteTest.callsQueueWhileTimersArePunctual_standsAsideWithinThreeSeconds`, `StandingAsideTest`, and `ReturningLoadTest.hostFallsBehindAgainAndAgain_noTimeEndsTheWait`.
