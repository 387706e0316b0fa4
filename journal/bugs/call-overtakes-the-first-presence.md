# A call overtook the first change of presence

The tester of the third record found it.

## How it showed

Another object's call woke a room whose `onPresence` calls a lobby. It ran before the `first` change, which then erased what it had written.

## Cause

The waking call's transaction is always the older one, so it aborted the hook and took its place.

## Fix

A `first` change may not call, so it never waits for another object, and nothing aborts it. See [the design](../presence-as-saved-work.md).

## What was tried

The hook's turn was first made older than any other. A tester of that change showed how much worse it was. A lobby that names a new room by the time was aborted by that room's hook, chose another name, and so opened 860 rooms (`rooms/opening-a-room-never-ends-and-leaves-ghosts`). Two hooks could also deadlock over a third object. That was undone.

Then an older call waited for up to 2 s before it aborted a `first` change. It still came first if the hook needed an object that the call's turn held, or called for longer.

## Tests

`FirstPresenceTest`.
