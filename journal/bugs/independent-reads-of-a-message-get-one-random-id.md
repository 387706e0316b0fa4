# Independent reads of a message got one random id

The tester of the keys of independent calls found it.

## How it showed

A message's turn called a `@ReadOnly` method three times independently, and got the same `randomId()` each time.

## Cause

The transaction does not list a call that only read, so all three had one key.

## Fix

A turn also passes over the keys of its own earlier calls, from format 4 on.

## Cost

None.

## Tests

`TurnOutputTest.aMessageReadsIdsIndependently_eachIsAnother`.
