# A call overtook the first change of presence

The tester of the third record found it.

## How it showed

Another object's call woke a room whose `onPresence` calls a lobby. It ran before the `first` change, which then erased what it had written.

## Cause

The waking call's transaction is always the older one, so it aborted the hook and took its place.

## Fix

An older call waits for up to 2 s before it aborts a `first` change. It does not wait if the hook calls an object that its own transaction holds, since the hook could not finish.

## What was tried

The hook's turn was first made older than any other. A tester of that change showed how much worse it was. A lobby that names a new room by the time was aborted by that room's hook, chose another name, and so opened 860 rooms (`rooms/opening-a-room-never-ends-and-leaves-ghosts`). Two hooks could also deadlock over a third object. That was undone.

## Cost

A hook that reaches the waking turn only through a third object delays it by 2 s.

## What is open

The call still comes first if the hook needs an object that the call's turn holds, or calls for over 2 s. `FirstPresenceTest` has an expected failure for the former.

## Tests

`FirstPresenceTest`.
