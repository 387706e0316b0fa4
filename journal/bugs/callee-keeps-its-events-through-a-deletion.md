# A callee kept its events through a deletion

The tester of calls found it.

## How it showed

One turn called an object twice. If the first call emitted and the second deleted, a new socket still got the event. In the other order, the object was not listed.

## Cause

The steps are merged into one commit, which could not say which events came before its deletion.

## Fix

A step that deletes drops the events of earlier steps, and skips their numbers. From format 4 on, a commit says that a later step has emitted.

## Cost

Open sockets do not get the dropped events either.

## Tests

`TurnOutputTest.oneCallEmitsAndTheNextDeletes_onlyLaterEventsAreSaved`.
