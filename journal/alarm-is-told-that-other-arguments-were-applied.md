# An alarm was told that a call had succeeded, although other arguments had been applied

This bug is fixed for an alarm whose owner is lost, and open otherwise.

## How it showed

Found by a review of [another fix](alarm-dies-in-a-failover.md), and then shown in the simulation. An alarm passes a sum to another object, and sets it to 0. Its owner crashed after `add(5)` was applied.
A client added 3 at the next owner, the alarm then called `add(8)`, and was given the result of `add(5)`. The 3 was in neither object, and only the callee's log told of it. On d105f5d5 the alarm got `key_reused` for ever instead.

## Cause

The first call cannot be undone, and a second must not be applied. So once the state has changed between two attempts, no answer is both true and of use. After a failover it nearly always changes, because clients are already waiting when the shard's wake-up comes.

## Fix

A host that activates an object first rings its due alarm, if that has begun to make calls (`InterruptedAlarm`). The turn finds the state that it had before, and passes the same arguments.

**Still open:** the state can change between attempts if the alarm threw or its call timed out, or if the turn is for a hook or a message. To prevent that, the object would have to serve nobody for as long as the callee is down or the code throws.
To apply the new arguments too would apply the 5 twice, and to refuse them stops the alarm for good. The turn is still given the first result.
[The guide](../docs/messages.md#calls) says how to avoid it: send a message, go by the call's result, or catch `key_reused`.

## Cost

An object that is activated with an alarm due reads its alarms first. If that alarm has made a call, the object's other calls wait for its turn, which is at most 10 s when the callee is down.

## Tests

`ChangedArgumentsTest.ownerCrashesInMidCall...`, one of whose two cases fails without the fix. `callTimesOutAndAClientWrites...` shows what is open, and is expected to fail.
