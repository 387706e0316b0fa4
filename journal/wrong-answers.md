# Four wrong answers

Checks from outside found four wrong answers in 0476bc1. All had the same cause in the tests: each test held one input
constant that a user can vary.

## A raised key window stopped the shard's time

The key clock has a time and a horizon, before which results are gone. A step was taken or refused as a whole, and it was
refused if its horizon was not later than the last. After the window was raised, every step had an earlier horizon. The
leader computes a step from the last one that was taken, so it proposed the same refused step for ever. No key expired
again, and no quarantine ended, because quarantines are timed by the same clock.

Now the time and the horizon each move forward by themselves. Looking for other members of the class, we found two more:

- The window was inferred as time minus horizon, which is false while the horizon waits. An opaque key is filed at the
  latest time that the next step can reach, so a wrong window could have expired it early. The window is now in the log. A
  leader with another window logs that at once, and its step is limited by the window that was logged before.
- A step was 1/120 of the window. With a window of a week, a quarantine of a minute could last 84 minutes. Steps are now at
  most 30 s apart, which is what the default window gave anyway.

When stores differ, the leader's window is in force. We considered keeping each result for the window under which it was
recorded. But the horizon is one number for the shard, so after lowering an hour to a minute nothing could expire for an
hour, and an operator who lowers the window to free a disk wants the opposite.

*How it got past the tests:* `ShardTest`, the simulation and torture each pick a window once, and give it to every node for
the whole run. `KeyExpiryTest` now changes it, in named cases and in 200 seeded histories with jumping wall clocks.

## A key dated in the future never expired

A UUIDv7's result was filed under the time that the key carries, so a key from the year 2999 kept its result until then.

| Option | Verdict |
|---|---|
| Refuse a key that is ahead of the key clock | The key clock never makes up lost time. After a long outage it would refuse every fresh key |
| Refuse a key that is ahead of the edge's or the host's wall clock | One slow wall clock then refuses sound calls. Worse, one node could apply a key and another refuse its repeat as a bad request, and the client would send the call again under a new key |
| Take it, and file it under the present | Chosen. No wall clock is asked, and the contract allows any key |

A key that is more than one window ahead of the key clock has its result filed under the clock's time, as an opaque key has.
In the result's usual place lies a mark of a few bytes that says where it went. The mark makes a later repeat `key_expired`.
It is dropped by the ordinary range deletion once the horizon passes the key's own time, which then refuses the key by
itself. So a caller can leave no more behind with such a key than with an opaque one.

This also cures a cost that [the journal on idempotency](idempotency.md) had accepted. After an outage of a day, results
were kept for a day and an hour. They are now kept for the window, at the price of one more small row for each write on such
a shard. A shard whose clock is less than a window behind writes exactly what it wrote before.

What remains: an object that has seen a key from the future looks up every later key in storage, as it does opaque keys.

*How it got past the tests:* simulated clients dated their keys now or up to 4 s earlier, never later. Edges whose wall
clocks were a day ahead did make such keys, but no check asked that a result ever goes away.

A key clock that can be set back brought a bug of its own, which simulation seed 4000000214 found. A socket's call was refused as expired,
the refusal was lost in a failover, and the resend was accepted after the socket's next call had applied. Such a refusal is now stored under
its key like any other result.

## A socket that was ahead of its object stayed deaf

With `?after=999` on an object at event 1, the edge waited for event 1,000. A browser gets there easily, by keeping its
position while a development cluster is started afresh.

We could refuse the upgrade, but a browser does not show a script the status of a refused WebSocket, and a client that
reconnects would try for ever. So the socket gets the `hello` that the contract promises, and then a `reset` with the
object's true last event. Clients already have to reload on a `reset`. The comparison is sound because the owner names its
last event in a round trip that begins after the socket arrived.

*How it got past the tests:* every test resumed from 0 or from an event that it had really received.

## `Tenure-Home` with a removed region was refused for an object that exists

The HTTP layer checked the header against the map before anybody knew whether the object existed. The check now comes
where the region is needed: after the directory has no home for the name. A miss at the nearest replica may be stale, so
the edge has the miss confirmed before it refuses. Sockets that join a new object together share one request, which
carries the first one's header, so a refusal now goes only to those that sent that header.

*How it got past the tests:* one test sent an unknown region for a new object, and another a known region for an existing
object. None crossed the two.
