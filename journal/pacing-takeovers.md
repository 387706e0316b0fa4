# Pacing takeovers

## The problem

A failover frees tens of thousands of calls at once, and seven mechanisms reacted to the queue that they made. In a study of 02eea3b8, the best runs were those with three of them turned off, and one limit on a lane's open takeovers cut the other objects' wait from about a second to 0.4 or 0.5 s.

## The design

`Takeovers` gives a lane 4,096 places. An object takes one, however many calls it has, and the shards that have takeovers get equal parts. The other objects wait in the lane, where they are ahead of no other call, and each answer lets the next go.

| Deleted | What it did |
|---|---|
| Giving way | Limited all of a lane's new work while its takeovers were slow |
| Declining for lag, with its halves and its ramp | Sent objects on to the next host when one was a second behind. [A host that lacks CPU](slow-hosts.md) now hands over instead |
| `Router`'s pacing of resends | Sent 64 calls again in each pass |
| `Tenancy.startInSlices` | Started 64 turns in each pass, with a check before every turn. Without any such rule a call waited behind 2,000 starts in `InheritanceTest`, so `Claims` now takes one answer to a look in each pass |
| `Patience` | Let calls wait up to 4 s for admission, by a decaying average of how many were recovery. One deadline has replaced it: see below |
| The first three writes, and the class that a call carried | Let an edge guess which calls bring an object back. The host knows, and now decides |

**One deletion showed an older fault.** An object with turns of 0.7 s was trimmed to eight waiting calls, which count as no queue. So it was soon called calm, and took in a flood again. Only the longer limit for an edge's first writes had hidden that in `LongQueueTest`. A queue that refuses calls now stays overloaded.

Standbys are chosen as before, by [weights in the map](heirs-by-room.md) that stand still during an outage. No host declines for its queue any more, so that choice is made once.

## Results

These are single runs of `peak-region-loss --scale 0.16`, in which 26,666 objects are lost. Three nodes with all roles had five cores, and one lane each. No request failed.
Only the first row is from a calm machine. In the last three a test suite ran beside them, and in the last the serving threads waited for a core for longer than they ran. **So the deletions were measured only together, and 02eea3b8 did not run beside them.**

| | The last back, s | The others' p99, s | Retries |
|---|--:|--:|--:|
| All deletions, with a patience of 400 ms | 5.8 | 0.7 | 33,000 |
| That, without the compiler's bets, on a busier machine | 11.3 | 6.0 | 131,000 |
| With a patience of 4 s during a backlog | 10.1 | 3.0 | 59,000 |
| That, with no limit on takeovers and no window on claims | 9.8 | 2.5 | 56,000 |
| A patience of 4 s again | 12.1 | 4.1 | 77,000 |

**Deleting all patience was a mistake.** In the second run the lane refused about 10,000 calls a second, which came again and kept it full. Now a lane with hundreds of takeovers open lets calls wait 4 s. In the traces of later runs it refused none in the first six seconds.

**What limits these runs is the survivor's one lane.** It was 300 to 600 ms late from the third second on, with its neighbour's clients and their backlog. The standby had its tenancy after 2.1 s, and its windows for claims and commits were then mostly empty.
So the limit of 4,096 made no difference here. It is meant for edges that run apart and are quicker than their host, which was not measured.

`ClaimQueue`'s window for old names stays. It never bound in the traces, it shares its code with that for new names, and it is what keeps claims from crowding out renewals on a slow link.
