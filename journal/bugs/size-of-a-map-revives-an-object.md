# Asking for a map's size brought a deleted object back into the listing

A second tester of the edge found it.

## How it showed

An `onConnect` only asked for `guests.size()`. A socket that connected to a deleted object, or to a name that nobody had written, put it into the listing.

## Cause

A map starts to keep count when a turn first asks for its size. It stored a count of 0 too, and the store takes any key for a write.

## Fix

The count is stored at once if the map has entries, or if the object has any other field or an alarm. Otherwise it is stored only if the same turn goes on to store something.
So a method that sets up a new object can still ask early.

## Cost

If an object has no state, a turn that only asks for a size no longer makes the map keep count. The next turn that asks and may write reads the entries once.

## Tests

`StateTest.sizeOfAMapInAnObjectThatDoesNotExist…` fails without the fix, and `sizeOfAnEmptyMap…` guards asking early. `checks/defects/size-of-a-map-revives-an-object.js` showed the bug, and now passes.

A second tester mixed `size()` with writes, clears, deletions, calls and rollbacks in 5,860 turns on 1,172 new objects (`checks/defects/sizes-in-new-and-deleted-objects.js`). The sizes and the listing matched a model.
