# Clearing a map after asking for its size listed an object that had no state

A tester of flow control suspected it from reading the code, and a test then showed it.

## How it showed

One turn called `size()`, `deleteObject()` and `clear()` on an object without state, and left two keys behind, which put the object into the listing (promise 36).
So did `deleteObject()`, `size()` and `clear()` on any object.

## Cause

In an object without state, the count is [kept back until the turn stores something else](size-of-a-map-revives-an-object.md). `clear()` took that count for a stored one, and set it to 0, which stored it.

## Fix

`clear()` leaves such a count alone, since it is 0 already. No other operation stores a key without adding state.

## Cost

None.

## Tests

`StateTest.mapIsCountedAndCleared…` has both orders, and fails without the fix. `mapIsCountedClearedAndFilled…` shows that the map still keeps count if the turn goes on to fill it.
