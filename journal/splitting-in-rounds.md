# Splitting and merging shards in rounds

## The problem

A shard takes part in one transfer at a time. In [the planner's model](growing.md#two-costs-that-grew-with-the-square), 99 stores had not shrunk to three after 20 minutes, and growing to 999 was a third done after five.
Hardly any of that time went to bytes. Each order costs a few seconds for the map and the reports, and there were three reasons for so many orders in a row:

- The first shard filled every new one itself.
- An order had at most 128 shares, however empty, and every shard has 1,024 of its own.
- A shard takes a share back only from where it went. So each time that one retiring shard had returned its old shares, all the earlier ones could give a few more of their own, and they went first.

## Two designs

**Several transfers at once in a shard** was the plan, and we rejected it on paper. Rows are not sorted by share, so each transfer reads the source's whole table, and 332 at once would read it 332 times.
Transfers into one shard would have to be of disjoint shares, but all retiring shards have the same 1,024. And the rules for ids, sweeps and backups each rest on there being one transfer: see `snapshots.pml`.

**More shards at work** is what we built. It changes only the planner, so no rule of safety changed.

- A shard with five times the mean gives up to half of what it has to one other, and both go on (`ShareLeveller`).
- An order may have any number of shares while they get at most 500 calls a second (`OrderLimits`). That needs a survey, and an abort takes it away for five minutes, since idle objects with sockets also lengthen a freeze.
- A shard that stays takes the heaviest transfer on offer. If more than four shards wait for each that stays, they merge in pairs for as long as a pair fits into one order (`Emptying`).

| Stores in the model, where a transfer takes 2 s | 99 | 999 |
|---|--:|--:|
| Level, before | 120 s | a third done after 300 s |
| After | 42 s | 61 s |
| Back to three, before | not done after 20 minutes | not finished |
| After | 56 s | 66 s |

The earlier figures are those of [growing](growing.md), from another driver of the same model. The new ones are from `SharePlannerTest`, with `-DstoresPerRegion=333` for the second column. About 20 s of each are the planner's fixed waits.
Only the first change bears on growing. We measured the other two only together.

The price is that a large change copies an object, and pauses it, several times: by calculation, about half the logarithm of the number of shards, or four times for 333. Growing fourfold still moves nothing twice.

## What is left

An order has at most 512 MiB, and reads the whole table twice. So a shard with tens of GiB of small objects spends more time passing over rows than copying them. And one shard still copies on one stream.

## Stores of different regions

Transfers level the shards of one home, and replicas were spread by their number alone. When nine stores joined one by one, and one region had all the data, two stores ended with twice the mean and two with nothing.
Stores that joined together had hidden this, since new shards happen to be dealt out evenly.

Weighing each replica by its bytes would need surveys of regions with one shard, and weighing by calls would move replicas with the time of day. Instead, two stores of a region exchange followers until each has its part of every home (`HomeMix`).
That needs no measurement, and all twelve stores then ended within 15%. A single move would not do, because the levelling by number could send the same replica back.

With four regions or more, a region near a large one still gets all of its second replicas, since writes wait for those.
