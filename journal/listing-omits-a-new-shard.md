# A listing omitted the objects of a shard that its edge had not heard of

## How it showed

It was found by reading, and then shown in the simulation. An edge whose map was older than a new shard listed only the other shards, and the page looked complete.

## Cause

The edge took the shards to ask from its own copy of the map alone.

## Fix

Each shard's answer names the shards in its own node's map, and the edge asks those too. If its map does not catch up in time, the listing fails.
A new shard can still be missed while the edge and the leaders of all older shards lack it. Closing that would make every listing depend on the coordinators.

## Cost

A few bytes for each shard in each answer, in a new field that older nodes ignore.

## Tests

`StaleAnswersTest.edgeHasNotHeardOfANewShard_itsListingWaitsUntilItHas`, which fails without the fix.
