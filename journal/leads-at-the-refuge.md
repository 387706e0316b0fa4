# A takeover's round trips

## The problem

[At full size](three-hundred-sites.md#the-second-cluster) a frozen region was back after 15 s, with idle cores. Its shards were led from d, and their objects ran in a, b and e.
Calls to lost objects share their clients' connections, there about six to each. So every millisecond of a takeover counts six times.

We counted the trips with `OrphanedSites` in the simulation. It has that cluster's distances, three shards in each region, and four sites 8 ms from c, which write to objects that they have no hints for. Work is free there.

| A first write from a site, once c is lost | Before | The least | For the refuge e, ms |
|---|---|---|--:|
| Finding the object's shard | to the directory in d | none | 48 |
| The way to the heir | one trip | one trip | 148 |
| The heir's look | to the leader in d | none | 120 |
| The way to the leader | to d | none | 120 |
| The commit | from d to the refuge | one trip | 120 |

A later write had the last two as well. So a takeover took five trips, where two are needed.

## The lead goes where the objects go

| Option | What became of it |
|---|---|
| Refuges are always in the nearest region | Not built. [That region's load doubles](placement.md) |
| The refuge ranks second in elections | [Built earlier](placement.md), and dropped. A dead leader's objects stay at home, and would be led from afar. The near replica also has the longer log, and so wins anyway |
| The coordinator reorders the members sooner | Not built. It may be lost too, a new one needs 3 s to know who is silent, and a successor must then be steady for 2 s |
| The heir learns of a commit from the follower beside it | Not built. [It is unsound with disks that forget](new-names.md#why-the-directorys-commit-stays) |
| **The shard names a stand-in once no tenancy at home is left** | Kept |

The end of the last tenancy at home is what tells a lost region from a lost leader. It is in the log, so both survivors agree on it, and it comes just before the first takeover.
The leader then hands over without the usual two seconds of proof. That stops the shard for two and a half round trips, while the edges' calls are still on their way to the heirs.
Where the map [spreads the objects by room](heirs-by-room.md), the stand-in is the member beside most of them.

A replica of format 5 would hand the lead back, so no stand-in is named before format 6. The coordinator still reorders the members after 15 s. That no longer moves a lead, but spares later elections the hand-over.
It is an ordinary hand-over, and no rule of Raft or of leases has changed, so there is no new model.

## The site guesses at the refuge

A site guessed only at hosts of its nearest region, and only on a call's first attempt. With that region gone it asked the directory about every object, first at a replica that was gone too.
It now sends the guess to the refuge, whose host checks it against a copy next door. An attempt that was lost with its gateway no longer ends the guessing. A wrong guess is dearer there, so the site does this only while most of its guesses are right.
At first these guesses went past [the limit on takeovers](pacing-takeovers.md). Now any guess at a lost host's object takes a place there. If none is free, the lane [asks the directory](bugs/site-queues-healthy-objects-behind-a-takeover.md).

## Lookups leave a silent replica

We had not expected this one. When a machine with a host and a store was lost, a trace showed calls that took 4.2 s. The heir's lookup went to the lost store, and was to be sent elsewhere after 1 s.
But the news of a new leader sent it to the same store again, and began that second afresh. So the host gave up after 1.5 s, and the site then did all the same itself. A silent replica was also tried again every five seconds, with callers' own lookups.

Now a replica that has answered no lookup for 0.4 s loses them all. One that is merely behind keeps them. It gets a copy of a lookup each second, and is used again when it answers that.

## What each change gains

These are simulated times in ms, with each change added to those above it.

| Region c is lost | The calls that were waiting are answered after | A takeover, for the refuges a; b; e |
|---|--:|--:|
| Before | 3,400, and some after 4,000 | 442; 547; 562 |
| The lead moves at once | 3,050, and some after 3,800 | 248; 303; 328 |
| The site guesses at the refuge | 2,400 | 203; 258; 283 |
| The distances alone | | 188; 243; 268 |

With a lost host and store, the longest wait fell from 4,171 to 1,992 ms by the third change, and a frozen gateway costs 1,128. We tuned to c only. Losing a or e, the waiting calls are answered after 2,500 ms at most, and takeovers are as near to their distances.

## On real processes

These are leads from six cores of a busy machine. Five regions had one node and three shards each, and one site. Region c froze with 3,000 objects under 600 requests a second, and the calls to them had 550 connections, which is about the full size's ratio. No request failed.

| | a24f3ed5 | With these changes |
|---|---|---|
| Half of the objects are back, s | 4.3; 4.2 | 4.0; 3.7; 3.5 |
| The last is back, s | 6.6; 6.6 | 5.3; 5.0; 4.8 |
| The longest wait after a thaw at 9 s, in one run, s | 1.2 | 0.8 |

The first of the three new runs had a trace and a simulation beside it. It showed the hand-overs 0.1 to 0.25 s after the elections, and later takeovers of 240 to 520 ms.
With 8,000 objects and 2,000 requests a second, the cores were nearly full, and one run each took 9.8 and 7.0 s. A build ran beside the first, so that gain is overstated.
**These runs do not show the full size's 15 s.** Their sites had hints for most objects, and their regions had one store, where that cluster's had three to wait for.

`torture record` also ran on five such regions, through two edges and two sites, while c froze for 12 s, and a for 3 s and for 18 s. Every promise that it tests held, and no lead was handed over more than once on the way out or back.

## What is left

- The first takeovers end after 2.4 s: the tenancy's 1.5 s, a commit to end it, the hand-over, and the standby's first commits. Handing over at the election would save about one round trip, but the end of the tenancies is not yet certain then.
- All the rest is the clients' queue. With *n* calls for each connection, the last object is back after about 2.2 s and *n* takeovers.
- A shard whose leader alone is lost is led from the next region until its replica is back or rebuilt. Its writes take two trips meanwhile.
- An heir gives up a share in which it has started nothing for 4 to 8 s. A later takeover there takes one commit more.
