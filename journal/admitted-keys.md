# Admitted wrong answers of upgrades and moves

| Item | Outcome |
|---|---|
| A rolling upgrade from 0af4bc01 can pay twice | [Fixed](bugs/rolling-upgrade-pays-twice.md) |
| Dead letters are counted twice in a transfer | [Fixed](bugs/dead-letters-are-counted-twice-in-a-transfer.md) |
| The target's results expire early after a transfer | [Fixed](bugs/arriving-shares-expire-fresh-results.md) |
| An older release meets an unfinished sorted run | [Fixed](bugs/older-release-meets-an-unfinished-sorted-run.md) |
| An alarm can ring early | [Open](bugs/alarm-rings-early-by-the-leaders-clock.md), with an expected failure. The fix that we tried made most ticks late |
| A key that 0af4bc01 stored in another spelling is not found | [Fixed later](bugs/old-key-in-another-spelling-applies-again.md), with an expected failure. No fix was built |
