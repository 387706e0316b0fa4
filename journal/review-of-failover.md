# A review of refuges, leeway and pings

The changes in [a rush](a-rush.md), [full survivors](full-survivors.md) and [failover time](failover-time.md) were read
afresh, and simulated on noisy machines.

## Two bugs, both in the choice of refuges

**Refuges never came to rest when two regions were equally far.** The nearest region is charged 5% of a shard's load for
leading it. Among equals, "nearest" meant first in the list of members, and 15 s into an outage that list is sorted by
refuge. So a refuge's charge made the other region look fairer. With 3, 5 or 9 shards to a region, a refuge changed at 15 s,
which moves objects in the midst of the outage. Now nobody is charged in a tie.

**A region with only stores scattered its objects when those were silent for 3 s.** It was taken for a lost region, and given
refuges. Now its objects stay until the stores are gone for good.

## Noise

We feared that giving a silent host up at once, and pinging its region, would feed on itself. In a simulation every node stood
still for 200 to 900 ms about every 15 s, and a new link took up to 450 ms longer. Work was free. With 50 nodes that are host and
store, and 100 edges, over 30 s and for one seed:

| Edges | An edge's packets/s | Its peers | Longest wait | Tenancies lost |
|---|--:|--:|--:|--:|
| Before | 213 | 37 | 1.5 s | 0 |
| After | 213 | 43 | 1.8 s | 0 |

With 245 hosts, 145 stores and 120 edges no call failed either, the map did not change, and when a region was lost the longest
wait was 4.9 s. `NoiseTest` keeps a small case.

**A wrong guess.** Once the region was back, some of its shards never served again. That was the simulated log, which could tell
a restarted replica of an old leader after a new one.

## Three checks that had grown looser

| Check | Had come to allow | Now |
|---|---|---|
| The standbys' load | any split between refuges | no core gets more than the old bound for the nearest region alone |
| The planner's invariants | calling off any move to a living store | only after ten minutes |
| Clients that move next door | a detour to any far region | only to the shard's refuge |
