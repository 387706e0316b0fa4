# Why shares moved in a level cluster

## The problem

In [the run through 300 sites](three-hundred-sites.md), a transfer began a minute into the storing, and region b's shards were still trading shares twenty minutes later. Its table readers took 0.6 to 0.8 cores on five of eight stores, and its p99 was 116 ms where quiet region e had 64.

Surveys cost nearly as much. Every 10 to 15 minutes all of a region's leaders read their whole tables, at 0.45 cores each for 20 to 30 s. In region b one began nine seconds before a region froze, on machines that then had no core to spare.

## The cause

A shard whose leader changes begins its survey again, from a later snapshot. Leads were handed over for slowness every half minute while the tables filled from nothing, so a few seconds made a shard look 15% fuller, or twice as full.
A difference had to last 30 s, but one survey's figures stand for at least as long, so that rule proved nothing about bytes. The shares that moved then got their part of all later names, which made a real difference that had to be moved back.

The logs and the readers' CPU fit this, and `SharePlannerTest` shows it in the model. The coordinator's estimates of that run were not recorded.

Two [earlier guesses](store-costs.md#quiet-groups) were mended before that run, and were not enough.

## Options

| Option | What became of it |
|---|---|
| Begin again whenever a leader changes | Not built. A long survey among many shards might never end |
| Allow for the growth since the last survey | Not built. An import that has just begun shows little growth |
| **A survey that contradicts the estimates by a tenth counts only once the next one agrees** | Kept. A new shard contradicts nothing, so growing waits no longer |
| Survey slowly while the cores are busy | Not built. A busy cluster is the one that needs to grow soon |
| **Survey at a sixteenth of the speed, unless something waits** | Kept, as `Surveys` |

Something waits if a shard is new or retires, if the last survey surprised, or if one shard has answered long before another. The last needs no memory, so it also holds under a new coordinator.
Levelling by calls does not wait for a slow survey, and a transfer calls that off.

The price is that one shard's slow growth is noticed later. A survey of a million small objects takes about four minutes, and the next begins after twice that.
