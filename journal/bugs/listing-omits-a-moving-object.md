# A listing could omit an object that was moving

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

It was found by reading, and admitted in the page on moves. In the simulation, listings that run while four objects move to and fro lack some of them.

## Cause

The old shard drops the name when it commits the move, and the new one adds it when it hears of that. A listing also reads the shards at
different moments, so even with no such gap it could read the new shard before the object came, and the old one after it had gone.

## Fix

With its page, a shard names the objects in that range whose moves are under way or ended in the last 20 s (`Departures`), which is twice as long as
a listing may take. The edge follows each to its present home, and lists it if it exists there. Replicas keep this in memory only, so an answer says how far
back it reaches, and the edge starts the listing again if the replica started after the listing did.

## Cost

Two or more lookups for each object in the page that has just moved. `Names` has two new fields, which older nodes ignore. Nothing that is stored changes.

## Tests

`StaleAnswersTest.objectsMoveToAndFro_everyListingHasThemAll`, which fails without the fix for each of its three seeds.
An independent review read the fix for chains of moves, full pages and replicas that restart, and found no fault.
