# Sites are not regions

## The problem

The brief has 300 edge sites, and 02eea3b8 took each for a region. Every pair of them was measured once, and the result was kept in the map for good. On a made-up map with 300 sites that came to 46,360 distances and 1.26 MB.
A site that joined while its nearest region was slow gave its new names to a far one for ever (`checks/defects/stress/site-keeps-a-wrong-distance.js`). Homes never followed callers at a site, and one silent site stopped all following for five minutes.

## What is built

A place whose nodes are all edges is a *site* (`Layout.isSite`). Nobody measures it. Its own edges measure the regions for as long as they run (`SiteSurvey`), and the map holds only the resulting order of regions (`Sites`).
Everything that asked for an edge's region now asks for the region that serves it: new names, guesses, invitations, following and relays. A silent site no longer counts as an outage.

| In the simulation, with five regions of three nodes | 02eea3b8, by its rules | Now |
|---|--:|--:|
| Distances with 300 sites | 46,360 | 10 |
| The map | over 1 MB | 28 kB |
| Links between sites | one for each pair, while they measure | none |
| Versions of the map when 300 sites restart together | | none |
| A wrong nearest region is corrected after | never | under 8 s |

The first column is computed, and was not run in this simulation. `SitesTest` has the second. Its test of a wrong distance first demands that a new name does go to the wrong region, so it cannot pass by missing the slow spell.

## The options

| Option | For | Against |
|---|---|---|
| The operator names a site's region | nothing to measure | one more setting that can be wrong for good |
| Each site keeps its distances to itself | the map never changes, and no coordinator is needed | hosts must know a caller's region to invite an object, and relays must know their load. Each call would have to carry it. A restarted site would begin from nothing |
| The map holds each site's distances | one kind of entry | every remeasurement is a new version for all nodes, or needs a threshold anyway |
| **The map holds each site's order** | it changes only when a decision would | a correction waits for the coordinator |

Only the last was built. An edge may lie about its order, and gains nothing by that: it could already move any object to any region. Only the first living edge of a site has a say, so two that disagree cannot keep changing the map.

The least of twelve samples counts, because queues only lengthen a round trip. That makes a correction quick and a retreat slow, which is the safe way round, since objects follow.

## Between regions

A region that was slow when it was first measured had the same fault, and its neighbours' shards then kept their replicas in further regions for good. Now two nodes of each region measure again every ten seconds.
The map takes a new distance only if it is shorter by a tenth and 2 ms. So noise moves no replica, and since no distance ever grows, the map comes to rest. `RegionDistancesTest` shows the wrong placement first, and then the corrected one.

A route between regions that becomes longer for good is still not noticed. Taking longer distances would let one bad hour move replicas, and lengthen every failure timer.

## Gateways

[What was built](gateways.md) differs from this first design, in which the gateway was a router.

1. **A gateway is an edge of the site's nearest region,** chosen by a rendezvous hash of the site's name, with the second choice as its standby. The map already says which region that is.
2. **The site sends its `Call`s there unchanged,** in one envelope for each pass. The gateway makes a `RoutedCall` of each, with the same `CallBody`, key and time left. So hints, lookups, redirects and limits are today's, and the arguments are never read.
3. **The gateway's reply carries the route.** A site that learns of a far home sends that object's calls straight there, so no call makes a long detour. That also keeps direct links where they win.
4. **The site keeps the retries that matter.** It makes the key, so a lost gateway costs one resend. A gateway must say whether any of its own attempts may have applied.
5. **A room at a site subscribes to a room at its gateway,** which has one subscription at the owner. The gateway numbers its sites' calls anew, in their order of arrival, and ends their subscriptions when its own ends. Socket ids name the lane, so direct messages and presence need the gateway to map them.

**The open question is trust.** Today only a host may send a `Reply`, so a stolen edge key cannot make another edge lie. A gateway's replies need that right. A site should therefore accept them only from edges in a region, which its map shows, and only for calls that it has sent to that very node, which `Hosts` checks already. A site's own certificate then gains nothing.

Steps 1 to 4 serve HTTP alone, and can be measured against direct links with `dev --sites` before step 5 is built.

## Runs of real processes

Each was made once, with three sites, on three cores of a crowded machine.

| Run | Result |
|---|---|
| `site-keeps-a-wrong-distance` | all ten new names got the nearest home |
| `bench peak` at 400 requests/s | every answer was right, and none failed |
| `torture --seed 1 --layout sites --faults kill-region,isolate,freeze,partial` | every promise held. But writes waited 9.6 s when region a was cut off, against 2 to 4 s in the other faults, and we have not found out why |
| [The check from outside](outside-runs.md#the-first-run-with-sites), with four faults of sites | no loss and no wrong answer, but **waits of up to 16 s** at the start and while the sites restarted |

## What was not done

Nothing here was measured on separate machines. [The run through 300 sites](three-hundred-sites.md) came later.
