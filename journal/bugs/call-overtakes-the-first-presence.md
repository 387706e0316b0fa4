# A call overtook the first change of presence

The tester of the third record found it.

## How it showed

Another object's call woke a room whose `onPresence` calls a lobby. It ran before the `first` change, which then erased what it had written.

## Cause

The waking call's transaction is always the older one, so it aborted the hook and took its place.

## Fix

The turn of a `first` change is older than any other. It is also spared by the calls of other such turns, since one room's hook may wake another room.

Merely sparing it would not do. A hook that calls the object which woke it would wait for that object, and that for the hook.

## Cost

Two `first` changes that call each other's objects cannot both come first. They wait until a call times out, and one that has timed out lets the calls of other `first` changes pass. It does so whatever caused its timeout.

## Tests

`FirstPresenceTest`.
