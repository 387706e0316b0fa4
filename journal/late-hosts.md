# Who waits on a late host

## The problem

The check from outside broke its 10 s whenever nodes with two cores had just started, mostly for a few busy objects. One served two calls a second, although its turns took 0.1 ms.
The waits that were booked to `move-from-frozen:400` began in the fault before it, `all-killed:503`, so they are probably of this kind too.

## Where the time went

A temporary patch added up, for each object with a queue, what its first call was waiting for. Nodes were profiled in windows of 5 s. The load was the check's, either after `all-killed:503` on two cores a node, or from a cold start with all three nodes and the check on three cores.

| Of 1,500 ms, a busy object waited for | On two cores | On three cores in all |
|---|--:|--:|
| its turn on the loop | 950 to 1,400 | 1,500 |
| loads | 50 to 430 | 0 |
| lookups of keys | 0 to 230 | 0 to 50 |

A pass of the loop took 400 to 900 ms, since its thread had under a third of a core and hundreds of objects were starting. A busy object got two slices in each pass, and a run that lacked state went to the back of the next row.
So it served a few calls a second while others served hundreds between them.

Our first guesses were wrong. Lookups of keys did not go stale, and hardly any turn ran on a side thread. The shared threads were not the cause either: the pool parted the host's loop from the lanes within a second or two.

| One node's CPU in the 5 s after its clients came back, on two cores | ms |
|---|--:|
| Lanes and the host's loop | 1,500 |
| The rehearsal | 1,900 |
| Applying the logs | 1,500 |
| The compilers | 1,700 |
| Links | 950 |
| The collector | 750 |

On the three shared cores the rehearsal took as much as the real calls for 20 s, because it ended only after 2,000 of those.

Once busy objects were served, what remained were transactions. A call of a turn waited in a late host's intake behind all messages, while its caller kept its locks. And a client's retries of a call whose callee was away each kept the caller for another 5 s.

## What we changed

| Change | What it gains by itself |
|---|---|
| On a late loop, calls that have had to wait get half of the time, oldest first (`Rows`). It replaces `Slices` | In `RowsTest`, with turns of 1 ms and passes of 500 ms, a queue of 100 is gone within one pass |
| A costly method's lines give every other turn to the oldest call. On a cold host every TypeScript method is costly | A busy object gets 100 turns a second beside 100 others, where it got 2, in `CostlyMethodsTest` |
| On full cores, Node processes start one at a time | After a deploy, a host had started ten within 2 s, for the migrations that waited. They took over half of its region's two cores for 4 s |
| Once there are real calls, the rehearsal pauses while a serving loop is 20 ms late, and its later rounds also while the cores are full | Up to a fifth of two cores, by the profile above |
| A cold loop with under 2,500 calls reports no pressure until it is 7 s late | On the three cores, no call was refused, against up to 450 a second. Refusals are by luck, and one write had been refused 15 times |
| Calls that a turn waits for have their own line in the intake | Such a call passes 5,000 messages, in `HostAdmissionTest` |
| After a turn's time-out, its method's calls go behind the object's others | Another call waits for one attempt, and not for all three, in `ObjectCallsTest` |

They were not timed one by one on real nodes. [The runs](outside-runs.md#runs-around-the-changes-for-late-hosts) show what they gain together.

## What is left

A cluster that lacks the cores for its load while it is cold still breaks the 10 s. `cold-cluster-keeps-writes-waiting` failed its one run, which had three cores where it is meant for four: 12.0 s from the cold start, and 18.5 s in the flood.
`busy-object-goes-to-a-cold-host` passed its one run, with waits of 5 s.

The longest waits that remain in the check are sums. A cut costs 3.4 s until its detour, and a transaction that has lost a callee keeps its locks for up to 5 s more.

Two causes of waits in a rolling restart were seen, and were [mended later](cold-hosts.md):

- A node takes all its leads back about four seconds after it has been let in, just as its clients return. In two runs on full cores it then handed several over again as too slow. The leader knows that node's errands, and could wait until they are quick.
- `/readyz` waits only for shards with 100 calls a second each. In the crossed run, whose shards have fewer, a cold node counted as ready with none of its objects, and got two regions' at once. Its writes then took 3 to 5 s.
