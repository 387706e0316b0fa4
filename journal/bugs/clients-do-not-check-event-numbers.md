# Neither client checked that an event was the next

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. Had an edge, a proxy or a WebSocket library skipped or repeated an event, both clients would have delivered what came, and resumed after it.

## Cause

They took each event's `seq` as their position without comparing it with the last.

## Fix

An event that is not the next is not delivered. The client gives up the socket, and resumes after the last event that it delivered.

## Cost

None.

## Tests

`SubscriptionsTest.eventIsNotTheNext_…` in Java, and "an event that is not the next is not delivered" in `subscriptions.test.js`. Both fail on d105f5d5.
