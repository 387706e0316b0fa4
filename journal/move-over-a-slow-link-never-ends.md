# A move over a slow link never ended

## How it showed

In `checks/defects/move-over-a-slow-link-never-ends.js`, a board of 8 MB was not moved in a minute over links of 1 MB/s, and another object of the target shard waited for seconds.

## Cause

A piece was sent again after 600 ms whatever its size, and the target logged every copy. The copies queued until an answer took over 3 s. The move was then undone, and the edge started it again.

## Fix

A piece counts as lost only after the time that it would take at 256 KiB/s, on top of the 600 ms. While the object still serves, the move's patience grows by the same. A frozen object still waits no more than 3 s for a piece.

## Cost

If a large piece really is lost, as when the target's leader changes, the copy goes on 4 s later for each MiB of it.

## What is open

Over links much slower than that rate a move still starts again and again, until its request gets 504 after a minute. The object stays where it is.
`HardMovesTest.aPieceTakesTenSecondsToCross_theObjectArrives_expectedToFail` shows it at 100 KB/s.

## Tests

`HardMovesTest.piecesTakeSecondsToCross_theObjectArrives`, which fails without the fix. The script and its control exit with 0.
An independent review read the fix, and added the test of what is open.
