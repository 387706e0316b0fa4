# Equally late hosts gave all objects to one

**Found by** a tester, with `checks/defects/late-hosts/equally-late-hosts-give-all-objects-to-one.js`.

**How it showed.** All three hosts were paused for 300 ms in every 420. Two of them stood aside and failed `/readyz`, and the third, which was just as late, got every region's objects.

**The cause.** `Lateness` is the median of one second, which under such pauses swings between nothing and a whole pause. `Respite` compared its own with its successors' latest answers, and so sooner or later met a bad second of its own and a good one of theirs.

**The fix.** A host judges itself by its median and others by their worst, as leaders do with their errands. It reports the longest wait of the last second, and the asker goes by the highest report of two seconds.

**The cost.** A late host waits up to three seconds longer for a successor that has just had a long pause. It stays if that successor's longest waits are half of its own usual one.

**The tests.** `RespiteTest.successorIsAsLateButSeemsPunctualNowAndThen_…` and `hostIsPausedAgainAndAgain_…`.
