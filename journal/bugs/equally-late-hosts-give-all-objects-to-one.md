# Equally late hosts give all objects to one

**Found by** a tester, with `checks/defects/late-hosts/equally-late-hosts-give-all-objects-to-one.js`. It is **open**.

**How it shows.** All three hosts are paused for 300 ms in every 420. Two of them stand aside and fail `/readyz`, and the third, which is just as late, gets every region's objects.

**The likely cause.** We have this from reading only. `Lateness` is the median of one second, which under such pauses swings between nothing and a whole pause. `Respite` compares its own with its successors' latest answers, and so sooner or later meets a bad second of its own and a good one of theirs. A fix needs a steadier measure on both sides.

**The test.** `RespiteTest.successorIsAsLateButSeemsPunctualNowAndThen_nothingMoves_expectedToFail`.
