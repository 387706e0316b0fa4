# The JUnit kit kept a deleted object's instance

## How it showed

A tester of the clients found it by reading. With `runsPerTurn(1)`, an object's plain fields survived `deleteObject()`. A host discards the instance, so a test could see what a cluster never shows.

## Cause

The kit deleted only the state.

## Fix

It makes a new instance after a turn that has deleted the object.

## Cost

None.

## Tests

`LikeAClusterTest.objectIsDeleted_itsInstanceIsDiscarded`.
