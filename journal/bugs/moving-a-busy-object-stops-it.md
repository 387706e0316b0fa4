# Moving a busy object stopped it for 17 s

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/moving-a-busy-object-stops-it.js` moves a register of 50 KB that is set 100 times a second. With no fault, it acknowledged nothing for 17 s.

## Cause

The object committed faster than its commits could be sent. The move waited for them to dwindle, froze the object only once the shard kept 32 MiB of them, and then had all of that to send. That limit also froze every other moving object that had committed anything.

## Fix

A move that has not gained on its object with the last piece freezes it at once, if at most 4 MiB are left. With more, it goes on copying. At the shard's limit, the moves that have at least their share of it are undone,
and no object is frozen for that. The leader tells the edge why, and the edge answers `429 overloaded` and does not start the move again.

## Cost

A large object that writes faster than the link carries cannot be moved until it is quieter. `MoveStatus` has a new field. An older edge ignores it, and starts the move again until its minute is over.

## Tests

Two cases of `HardMovesTest`, for a small and for a large object. Both fail without the fix. The script and its control exit with 0.
