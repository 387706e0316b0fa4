# A merely busy object stayed limited long after its host had stalled

## How it showed

In the check from outside, an object with 25 to 50 cheap calls a second was held up for some seconds. Edges then refused most of its calls for 20 s more, and one write waited 27 s.

## Cause

An object's pace is the time between its answers, which includes every wait for a late host. Edges shrank their limits to one call each, and a few calls at that pace still made a pressure over the target.
The pace was measured afresh only after 200 ms of serving. A trickle of quick calls took up to a minute to add up to that, so the old pace and the verdict both stayed.

## Fix

The first eight waiting calls count only for the time that their code takes. So no limit shrinks below what keeps a few calls waiting at the object, however long a call takes to commit.
While an object is overloaded, a sample also ends after 200 ms by the clock. A connection that has been refused [waits in a line of its own](../../docs/flow.md#7-a-flood-waits-behind-itself).

## Cost

A flooded object whose turns mostly wait, as for another object, keeps eight more calls in its queue.

## Tests

Two cases of `CallQueueTest`, about a late host. An independent review saw both fail without the fix.
The check from outside still found waits of up to 17.5 s for the busiest objects, which had [a further cause](busy-object-gets-one-turn-in-each-pass.md).
