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
| `Patience` | Let calls wait up to 4 s for admission while many were recovery |
| The first three writes, and the class that a call carried | Let an edge guess which calls bring an object back. The host knows, and now decides |

**One deletion showed an older fault.** An object with turns of 0.7 s was trimmed to eight waiting calls, which count as no queue. So it was soon called calm, and took in a flood again. Only the longer limit for an edge's first writes had hidden that in `LongQueueTest`. A queue that refuses calls now stays overloaded.
