# A turn that left out its call when it ran again succeeded

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A turn paid a prize depending on a random number. Its next run drew again, left the call out, and returned "lost", although the prize was paid (`checks/defects/turn-that-drops-its-call-succeeds.js`).

## Cause

Each call was compared with the earlier run's, but nothing checked at the turn's end that all answers had been used.

## Fix

`CallJournal.checked` fails a turn that returns with answers left over, on a cluster and under `TenureExtension`. Its client is told `applied: "unknown"` if the call may have written.

## Cost

None.

## Tests

`TrueAnswersTest.turnLeavesOutItsCallWhenItRunsAgain_itFails`, which fails on d105f5d5. The script exits with 0.
