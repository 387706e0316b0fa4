# A cold host that is short of cores refuses a burst

**Found by** CI at d0b190cc, on a machine about 1.6 times slower than usual. In `BurstTest`, some of one socket's 5,000 posts got `overloaded`. It had [failed once before](../earlier-runs.md#the-runs-of-6-january-2027) on busy cores.

We repeated it with the three nodes, the client and six busy loops on three cores. Both of the test's methods failed at d0b190cc, and three runs of a method in four at 286db02b. So no recent change caused it.

## Cause

An object's queue is more than a burst if it holds 2.5 s of work, and `Backlog` forecast that from the pace of the last 400 ms. In a new JVM that lacks cores, that pace is up to a hundred times too slow.
This is one trace of the socket's posts, with the object's refusals turned off:

| After, s | Calls waiting | Time for each, ms | The quickest turn's code, ms | Forecast wait, s | Wait of the call being served, s |
|--:|--:|--:|--:|--:|--:|
| 1.3 | 535 | 27 | 0.6 | 14.4 | 1.8 |
| 2.2 | 1,019 | 38 | 0.8 | 38.5 | 2.6 |
| 5.4 | 1,009 | 10 | 0.2 | 10.3 | 4.7 |
| 8.1 | 1,003 | 1.6 | 0.03 | 1.6 | 6.4, the longest |
| 10.1 | 858 | 0.4 | 0.007 | 0.3 | 0.4 |

Every call was served in time. But the object would have called itself overloaded after about a second, and refused nearly all that waited.

## Fix

For a loop's first 10,000 turns, the forecast no longer counts against an object whose code has lately run in under 3 ms. More than 2,500 waiting calls still count, and so does the forecast once a call has really waited for 8 s.
Warm hosts, and objects whose turns are all costly, are judged as before.

We did not go by the code's time on warm hosts too. There a slow pace lasts, whether it comes from storage, a callee or a full loop.

## Cost

A cold host notices a small flood late if its code is cheap, or partly cheap, and its object is slow all the same. Calls to that object then wait for up to 8 s before the first is refused.
A host so starved that it cannot serve a thousand calls in 8 s still refuses some, and `BurstTest` would fail there.

## Tests

`CallQueueTest.aBurstMeetsAColdHostThatIsShortOfCores_noneIsRefused` follows the trace. The three tests after it show that a cold host still refuses floods. `BurstTest` is unchanged.
