# A socket could get an object's events after the object had been deleted

The authors had admitted a part of it, and the review of d105f5d5 that made the list of known bugs found the rest.

## How it showed

It was found by reading, and then shown in the simulation. A socket that joined with `after`, once the deletion had been acknowledged, got the deleted events in place of a `reset`.

## Cause

Only storage knew where the deleted events end. But an edge keeps recent events for sockets that are behind, and asks any replica for older ones,
including one that has not applied the deletion.

## Fix

When a socket joins, the owner names the last deleted event along with the last event. That answer is as fresh as any read. The edge
sends a socket that asks for earlier ones a `reset`, and starts it after them, so it never asks its cache or a replica for them.

A socket that joined before the deletion may still get the events that it was owed then, until [its edge hears of the deletion](restored-object-sends-a-null-event.md).

## Cost

Eight bytes for each object in memory, and a new field in `Reply`, which older nodes ignore.

## Tests

Two cases of `StaleAnswersTest`, one for the edge's cache and one for a lagging replica. Both fail without the fix.
An independent review read the fix, and found no fault.
