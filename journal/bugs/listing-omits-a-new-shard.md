# A listing omitted the objects of a shard that its edge had not heard of

Who found it was not recorded.

## How it showed

It was found by reading, and then shown in the simulation. An edge whose map was older than a new shard listed only the other shards, and the page looked complete.

## Cause

The edge took the shards to ask from its own copy of the map alone.

## Fix

A listing first has the coordinators confirm the map's version by an entry in their log, and waits until the edge has that map. If that takes too long, the listing fails.

A first fix had each shard name the shards in its own node's map. That still missed a new shard while the edge and the leaders of all older shards lacked it, so it was taken out.

## Cost

Each page takes one round of the coordinators' log, and gets 503 while they have no quorum. Calls do not depend on that.
Coordinators of d105f5d5 do not answer an edge, so in a rolling upgrade an upgraded edge lists only once an upgraded coordinator leads. An edge's certificate may now ask for this confirmation.

## Tests

`StaleAnswersTest.edgeHasNotHeardOfANewShard_itsListingWaitsUntilItHas`. An independent review added its second case, in which the stores lack the new map too, and which fails with the first fix.
