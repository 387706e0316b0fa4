# A call that waited in a flooded object's queue was sent again, and refused with an unknown outcome

It was found by running the whole test suite on two cores.

## How it showed

`FixedSeedsTest.floodsAndBigRoom_breakNoPromise` demands that each call of a flood is served, or refused as not applied. 16 of 14,048 got `overloaded` with `applied: "unknown"`, each after about 6.7 s.
That answer was true, but the calls would have been served a moment later.

## Cause

As a last resort, an edge sends a call again after 6.5 s, unless its host has just given a late answer. These calls waited behind those of other edges, so their own edge saw no late answers.
The second copy was shed. The first was still queued, so the edge could not say that the call had no effect.

## Fix

An edge does not send a call again while it knows that the call's object is overloaded.
That was not enough: on two cores 12 calls then failed in the same way, at an edge that had heard nothing of the queue. So a refusal of the second copy now makes the edge ask again, until the first has been served or the call's time is up.

## Cost

If the answer to such a call is really lost while its link stays up, the call runs out of time instead of being sent again.

## Tests

`LongQueueTest` has cases that fail without each of the two changes.
