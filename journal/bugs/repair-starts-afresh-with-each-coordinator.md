# The wait for a repair started afresh with each leading coordinator

A reviewer found it by reading.

## How it showed

A store was gone for good. If the coordinators' lead moved more often than once in `--repair-after`, its replicas were never rebuilt.

## Cause

Each leader counted silence only from the start of its own `Census`.

## Fix

From format 6 on, the map has the seconds for which each store or coordinator has been silent, in steps of 15 (`Silences`). A new leader adds those to its own count, once the node has had 10 s to find it. A report clears the entry.
The count for a replica that is stuck on a running node was added later, in the same steps (`StuckReplicas`).
A time of day in the map would have needed only one change, but a wrong clock could then start a repair at once.

## Cost

The map changes every 15 s while a node waits for its repair. Each change of leader loses up to one step, so leaders that last under 15 s still count nothing.

## Tests

`PlannerTest.whenTheLeadKeepsMoving_…` and `whenASilentStoreReturnsForAMoment_…`, and `StuckStoreTest.theLeadKeepsMoving_…`.
