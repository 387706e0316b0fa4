# Effects on the outside world

## The problem

A turn may run many times, and only one run counts: one request was seen to call an outside service 54 times. A turn may also last only 5 s, and a model's answer takes longer.

## What is saved

An effect has to start again on another host, so it must be data. We weighed three forms, and built only the last.

| | Against |
|---|---|
| A lambda | Its serialised form depends on names that the compiler makes up, so any new jar could break those in flight. It can capture `this` by accident |
| A description of an HTTP request, which the host makes | No SDKs and no streaming, and secrets would be stored in the row |
| **A record with a `run` method** | Its class must stay in the jar while any is unfinished |

It waits in the same outbox as [messages](between-objects.md), and so shares their bound, their wake-up and their path through the output gate. Nothing about a run is stored. The turn that reports the outcome removes the row, which makes the report
exactly-once by the same argument as for an alarm. So we did not model it.

The key is random, and is stored with the effect. One derived from the object's name and a counter would have been repeated by every fresh cluster, and a payment provider would then answer a new order with an old receipt.

## Failures

The simplest rule would be to report any exception at once, and leave retries to the author. But an author who then starts the effect again gets a new key, and charges twice if the first request had arrived after all. So the host tries five times under
the same key, and `Rejected` is the way to give up at once.

## An owner with another jar

A review found that an effect could be lost without ever having run. After a failover in a rolling upgrade, the new owner may lack the effect's class. Failing to read it counted as an attempt, so after five it had failed, and since that jar had no
`onEffect` either, it was dropped. Now an effect that cannot be read waits, and so does the outcome of one whose jar had the hook. The price is that an effect whose class is removed for good stays in the outbox, and is logged, until the class is back.
No test had changed the jar under a pending effect. `OutboxUpgradeTest` does.

## Losing the lease

No runtime can stop a request that is already on its way, which is why an effect gets the epoch. An owner starts no effect without a valid lease, and checks again on the effect's own thread. It does not interrupt running effects as soon as it is
suspended, because every election would then restart every long answer. It does so after 5 s, or when it learns that it has been replaced.

A backup's hold on messages was added to the very check that effects used for "has the lease". So no effect started during a hold, and one that lasted 5 s, as when the backup command dies, counted as a suspension and would have
interrupted every running effect. A review found it. The hold had been tested with messages only. The two checks are now separate.

## Progress

Progress could have gone to sockets directly, at no cost in commits. We made it ordinary events. They are fenced like any write, so a replaced owner's stream cannot mix with its successor's, and a client that reconnects can resume. Events that pile up
share one commit, and `emit` waits when 1 MiB of them is not yet durable. One effect streamed 100,000 events of about 100 bytes in 1.3 s, in one run with 30 ms to the nearest region.
