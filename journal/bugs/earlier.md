# Bugs, and what found them

Every bug that got as far as running code, outside those told in [the engine](../engine.md),
[old and empty disks](../old-and-empty-disks.md), [running object code](../running-object-code.md), [overload](../overload.md),
[big rooms](../big-rooms.md) and [memory](../memory-and-quarantine.md).
None of these lost an acknowledged write or applied one twice. Those that were found at d105f5d5 or later have [a file each](../README.md), and some of them did.

## Wrong answers

| Found by | What happened | Cause |
|---|---|---|
| a seed for the fuzzer | Another call under a used key got the first call's result | The fingerprint's parser gave up at numbers of 1,000 digits, and the binder's did not, so all such calls looked alike |
| review | `{"by":1} x` under a used key got a 200 | The fingerprint ignored what followed the first value |
| simulation | A shard refused every UUIDv7 for a day | Its key clock began at one leader's wall clock, which was wrong |
| review | Opaque keys could expire at once | The cure for that let the clock go back, and then leap forward |
| torture | Opaque keys expired after 36 s of 40 | The clock stood still while wall clocks were behind, and then made up the time. See [idempotency](../idempotency.md) |
| the fuzzer | A pipelining client could take a 417 for an earlier call's answer | Netty answered an unknown `Expect` header at once, out of turn |
| a seed for the fuzzer | A socket read the same call differently from HTTP | Its parser guessed the encoding, and had other limits |

## Stuck, or slow to recover

| Found by | What happened | Cause |
|---|---|---|
| torture | Objects were down for as long as their owner was cut off from the stores | It answered pings, so edges kept choosing it, and it queued their calls |
| review | A room could go silent for good | The end of a subscription overtook its start. See [sockets](../sockets-through-failover.md) |
| review | An owner cut off from all edges kept its objects for a minute | Nothing told it |
| review | A dead region with many hosts could take over 10 s | Its hosts were found dead one at a time |
| review | A subscription could outlive its tenancy | The edge acted on the news only once, and that could come before the subscription began |
| review | A read of over 3 s was never answered | The edge's time-out was shorter than a turn may be |
| review | A slow log got slower | The leader logged every resend, and every batch behind a gap |
| review | Running out of descriptors could make a replica throw its files away | JRaft's start fails in the same way for damage and for a passing error |
| review | A repaired shard never led from home again, on one machine | All distances measured 0, so home was not nearest to itself |
| review | A store could be taken into a cluster that was founded anew | The cluster's id was compared only at the hello, when a founder has none |
| simulation | An edge that started with its clock a day behind could not resend unkeyed writes, even after the clock was corrected | It read the wall clock once, and went on making day-old keys |
| review | An object could have been quarantined for being starved of CPU | Priority went by its type's use of CPU, but blame by the clock |
| unit test | The eighth host of a region got no shard | Shards were filled to a quota that earlier hosts had met |
| unit test, by the clock's phase | A silent peer could outlast its three seconds | Ticks were rounded to the nearest whole second, so one could wait 1.5 s. Now they drift there, a tenth at a time |
| system test, in one run of three | Many large bodies at once ran a node of 256 MiB out of heap | Each lane could hold 1/16 of the heap in arguments, and there were six. Now all together hold 1/8. We read this from the code: there was no heap dump |

## At the edge

| Found by | What happened | Cause |
|---|---|---|
| review | A body that was too large got a reset instead of its 413 | We closed while the client was still sending |
| review | 129 pipelined requests closed the connection | A limit of Netty's |
| review | A client that closed its side after sending got no answer | Netty's default is to close both |
| review | One large post to a big room could exhaust an edge | Each socket got its own copy |
| the fuzzer | Answers were lost when a broken frame closed the socket | Netty's close frame overtook them |
| a seed for the fuzzer | A client could flood the log | protobuf logs a stack trace for each lone surrogate |

## In the checks themselves

- The frozen-owner test passed with the lease check taken out. The output gate was holding the stale reads behind writes
  that could never commit. The test now wakes the owner with a read first.
- The planted "no epoch check" stopped being caught when the leader learnt to keep hopeless batches out of the log: the bug
  was no longer reachable. It is now planted in both places.
- Torture had the same hole: a cut-off owner holds back every read that saw an unsaved write, so busy objects hid a planted
  lack of a lease check. It now also has objects that are read only at home and written only from afar.
- The storm first read 18.7 s with the JDK's HTTP client and 4,000 calls in flight, and 5.2 s with plain sockets.
- A generator with small windows showed 125% goodput under a flood, where one with wide windows, against one core fewer, showed 28%.
- After a power cut, the recorder sat on sockets whose edge had died without a reset, and reported their events missing.
  It now pings them.

## What we take from it

Reading found more than running did, and the most serious of it was about progress and not safety. The safety rules are few and
sit in one place; whether a call ever gets through depends on every time-out and retry together. Most of those bugs needed a fault
that *lasts*, while the simulation demands progress only after its faults have ended.
