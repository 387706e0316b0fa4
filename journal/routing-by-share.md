# Routing by share, and the planner that moves shares

## The problem

After a cluster grew from 3 nodes to 12, the three founders still led every old object's shard, and six stores held none of the old data. No shard ever retired.
Moving whole shares fixes that, but five things name a shard for an object: its directory row, a generated name, a forwarding record, an `EarlierHome` in its lease, and an edge's hint.
A generated name can never be rewritten, and the directory has a row for every name.

## How a name finds its shard

**The first plan,** which [the models](shares-as-the-unit.md) describe, made a name's home its region, and gave each of a region's shares to one shard. Old names are spread by another hash, so every old cluster
would first have had to move most of its data into line, and until then each shard would have had to ask the directory about every name without a row. Each new region would have needed an entry that grants it its shares. This was not built.

**What is built** treats a share as a single move treats an object: the shard that gives it away forwards it. Every shard id that was ever written down stays a valid place to start.
A shard's log has two tables: to which shard each share has gone, and whose names it has taken in. Both are empty in a shard from an earlier release, which is therefore right as it stands.

- A transfer takes all that the source has in a share, and merges it with what the target has. That is the *remainder* of `gathering.pml`, and there is no other kind of transfer.
- A shard that has given a share away takes it back only from where it went. Otherwise it would stop forwarding while its old names were elsewhere, and they would look new. The target checks this against the list that travels with the share.
- Every shard is a *home* that new directory rows and generated names may name, even after it has retired. At first a region kept only the homes that it began with: see [growing](growing.md).
- The map copies each shard's forwards, and keeps those of retired shards. It only saves hops. A shard's own forward beats the map, since after a move there and back the map would send a call round in a circle.
- `GroupClient` follows a forward for every question about an object, so event fetches, key lookups, trials, single moves and the admin views needed almost no code of their own.
- Each answer to a listing carries the shard's tables, and the edge asks again until every share of every home has been in some answer. Beginning again at each transfer would starve listings during a long rebalance.

No call waits for the coordinator, because no share goes to a shard until every living node has a map with that shard, and no shard retires until every living node has had a map that routes around it for 12 s.

The price is that two homes' parts of one share never separate again once they have met, and that the map keeps a few hundred bytes for each retired shard.

## The planner

It lowers the sum, over a region's shards, of the squares of their bytes and of their calls, each as a fraction of the mean. One sum for both means that levelling one cannot undo the other for ever.

**Bytes** come from a scan by each leader, since rows are not sorted by share. The first version scanned slowly all the time. Its figures would have been of different ages, so a region that was filling fast would have looked uneven.
Now the coordinator asks all of a region's shards at once, and then rests for thirty times as long as they took. The request rides on the answer to a report. Putting it into the map would have kept an idle cluster's map changing.

**Calls** come from what hosts reported already: their calls for each shard, and their ten hottest objects. The rest is taken to be even over a shard's shares. Nothing is counted on a call's path. Counting commits in the shard would have missed reads.

## What went wrong

- Letting every transfer pass the mean by 4% moved 167 shares to spread eight hot objects. Allowing that only to make a transfer worthwhile moved 88, because a shard that had just reached the mean passed an object on while the fullest was busy. It now waits for that one, and fewer than 20 move.
- On real processes, a new shard with an eighth of the names gave half of them to another new shard. It had received the busiest shares first, and so was a hair above the mean in calls. The two shards must now differ by 4% in the measure that chose them.
- Nine stores that were drained within seconds of each other sent shares to shards that then had to retire too. Emptying now waits for five quiet seconds.
- The first real run gave no wrong answer, but two hosts were fenced minutes after the last transfer. A host had kept an object through a move of its share and back: the source had read an old, free lease from its snapshot after it had seen the newer claim, and so did not wait for the release.
  A client that only writes cannot see this, since the fence holds. The warning in the log was the only sign.
- A trial's request names the asker's tenancy, and may follow a share to a shard where that number is another host's. It now names its shard too.

## Measured

Each row is one run of real processes on loopback. All of them shared three cores of a busy machine with their clients, so the waits say more about those cores than about transfers.
Sixteen clients added to counters under keys, and repeated old keys. They also created names and listed generated ones, and checked every answer. None was wrong.

| Run | Level, after the last store was ready | Back to the first shards, after the drains | Longest wait |
|---|--:|--:|--:|
| 3 to 12 nodes, 20,600 counters, with single moves all the while | 28 s | 44 s | 1.8 s |
| The same from 3 to 6 nodes, filled by 0af4bc01 with two shards in each region, and with a store paused and killed during transfers | 36 s | 36 s | 2.0 s |
| 3 to 12 nodes, 250,600 counters, nearly all in one region | 65 s | 86 s | 2.2 s |

In the last run the stores took 77 s to start, and levelling began meanwhile. A transfer of 31,000 counters took about 11 s once they had. Every store's shards ended within 2% of the mean in bytes of objects.
Their folders did not: 30 s later the founders had 17 to 31 MB and the others 10 to 12. Folders also hold logs, the directory, and deleted rows that await a merge. The p99 was 20 ms on three nodes, about 130 ms on twelve at rest, and up to 1.9 s while shares and replicas moved.

On three nodes with two shards in each region, eight counters in one shard got 550 calls a second. Within 40 s the two shards had 261 and 260 by the coordinator's estimate, no call had waited over 130 ms, and nothing moved in the next 50 s.

Four million objects, and the cost to `peak`, have not been measured.
