# A region that is lost at peak comes back late

**Found by** the benchmarks of 0.3.0, in which the last object was back after 12.5 to 15.7 s.

## The account

This is one run of `peak-region-loss --scale 0.25` under `bench/account`, with two edges in each region and a quarter of the connections. The servers had six cores of a busy machine, and the generator two.
Of 41,668 lost objects, half were back after 9.0 s and the last after 14.2 s. No call failed, and no survivor lost a tenancy. The generator was up to 0.9 s late.

| Seconds after the loss | Answers a second, with 25,000 new calls | Claims a second | |
|---|--:|--:|---|
| 0 to 2 | 9,000 to 16,000 | | Elections. The near heir begins to claim after 1.3 s |
| 2 to 5 | 15,000 to 18,000 | 1,000 to 3,000 | The cores are full, and compilers have 2 to 2.5 of the six |
| 5 to 8 | 20,000 to 30,000 | 4,000 to 5,000 | Only the far heir claims |
| 8 to 12 | 28,000 to 30,000 | 4,000 to 7,000 | The heirs take turns, and edges get about 1,000 redirects a second |

## Causes and fixes

A temporary trace of each second showed three wrong decisions, and led us to a fourth in the code.

| Cause | Fix | Test |
|---|---|---|
| Busy objects did not give way | A lane [limits its new work](../giving-way.md) while its calls to lost objects queue | `TakeoversTest`, `LaneTest` |
| An heir that started 5,000 objects a second fell a second behind. It then declined its whole queue, gave up all its shares, and stood idle for 3 s | Under two seconds behind, it declines only the second half of the shares, and edges pass it over only for those | `ClaimPolicyTest`, `LaneTest` |
| A distant heir's claim takes 500 ms, and `ClaimQueue` took all over 400 ms for congestion. An idle heir so kept 3,000 claims waiting, with 1,200 under way | Claims of old names aim at 700 ms, and up to 16,384 may be under way | `ClaimQueueTest` |
| A lane sent 64 calls again in each pass, however long that took. With passes of 100 ms, the oldest calls would hold their clients' connections until they expired | It sends at least 5,000 a second | `LaneTest` |

No format or message has changed. Beside an older node, a decline costs at most a further round trip or a contested share.

**Wrong guesses.** We suspected that lookups went to the lost region's replicas, and that the heir's search for strays stalled it. The trace showed neither.

## What is left

[At a fifth of peak](../giving-way.md#results) on those cores, the last object was back after 10.0 and 11.3 s with all four fixes, and after 7.7 and 9.6 s with two of them. It had taken 18 s. At a quarter it took 11.2 s.
From the second to the fifth second, compilers take over a third of the cores, and few objects start. That is no wrong decision, and we left it.

## The full runs

These used the commands of BENCHMARKS.md, with all four fixes and nothing else on the machine. In every run the cluster was already behind at the end of its warm-up, before the fault. One sample showed 7% of the cores taken from outside.

| Run | Longest wait before the fault, s | The last back, s | |
|---|--:|--:|---|
| Region | 16.7 | 16.0 | No request failed |
| Host | 4.2 | 6.4 | 235 requests failed |
| Region | 17.3 | | It collapsed, and was ended after 200 s |
| Host | 15.0 | never | It carried 38,000 requests a second |
| Region | 17.3 | never | 65% of the requests failed |
| Host | 11.8 | | It was far behind, and was ended for want of time |

ac941e04 then ran the loss of a host once. It was 15 s behind before the fault, and was ended after 150 s. So the machine could probably not carry the peak at that time, and these runs show neither a gain nor a regression.

One further pair of runs lost a region on a machine from which about 7% of the cores' time was taken. Both clusters were 25 s or more behind at the fault, and neither brought every object back.
With ac941e04, 4% of the requests failed. With d0b190cc 45% did, and the survivors lost six tenancies. That may be a regression under lasting overload. Its cause was not found.

## On a machine with steady cores

The same commands ran on ac941e04 and d0b190cc in turn, on 32 cores that nothing else used. No request failed, and no survivor lost a tenancy. The first two runs of a host's loss lost some of their cores' time all the same.

| | ac941e04 | d0b190cc |
|---|---|---|
| Region: the last back, s | 15.1, 10.8, 12.9 | 10.9, 9.8, 11.8 |
| Region: half back, s | 8.6, 7.3, 8.2 | 6.8, 6.3, 7.5 |
| Region: the others' p99 above the floor, s | 6.9, 4.3, 2.2 | 9.0, 7.6, 9.2 |
| Host: the last back, s | 8.1, 4.4, 6.5 | 5.5, 5.3, 4.8 |
| Host: the others' p99 above the floor, s | 11.4, 1.0, 2.4 | 2.9, 2.6, 2.2 |

So a host's loss keeps the 10 s, and a region's missed them in two runs of three. The fixes gain about two seconds there, which is within ac941e04's own spread, and the other objects pay for that.
