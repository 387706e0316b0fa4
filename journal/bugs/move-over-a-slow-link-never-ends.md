# A move over a slow link never ended

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/move-over-a-slow-link-never-ends.js`, a board of 8 MB was not moved in a minute over links of 1 MB/s, and another object of the target shard waited for seconds.

## Cause

A piece was sent again after 600 ms whatever its size, and the target logged every copy. The copies queued until an answer took over 3 s. The move was then undone, and the edge started it again.

## Fix

A piece counts as lost only after the time that it would take at 256 KiB/s, on top of the 600 ms. Each timeout doubles that. Once a large piece has been answered, the next gets twice the time that its speed suggests.
While the object still serves, the move is given up only after the time that the piece would take at 16 KiB/s. A frozen object still waits no more than 3 s for a piece.

## Cost

If a large piece really is lost, as when the target's leader changes, the copy goes on 4 s later for each MiB of it, or more on a link that has proved slow.
If the target is gone, a move lingers for up to a minute for each MiB that is on its way, while its object serves.

## Tests

`HardMovesTest.piecesTakeSecondsToCross_theObjectArrives`, which fails without the fix. The script and its control exit with 0.
An independent review showed that the first fix, which assumed 256 KiB/s, still failed at 100 KB/s. `aPieceTakesTenSecondsToCross_theObjectArrives` was an expected failure then, and passes now. `manyPiecesCrossASlowLink_theyAreNotAllSentTwice` is for the measured speed.
