# An alarm that passed `now()` in a call never rang again after a failover

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

The callee applied the call, and the alarm's owner crashed. The next owner passed another time under the same key, and got `key_reused` at every attempt (`checks/defects/alarm-dies-in-a-failover.js`).
Hooks stuck alike, a message came back although its call was applied, and a client's retry got a final 500.

## Cause

The key was durable, but the clock's readings lived in memory only.

## Fix

A call carries its turn's readings, and the callee stores them with the key's record. If a further attempt passes other arguments, the callee returns those readings, and the turn runs again with them (`CallHistory`).
So the caller saves the same time that the callee was given. That [was not enough](call-chosen-by-the-clock-applies-twice.md), and the caller now saves its readings too.

An argument can also differ because state changed between attempts, or an effect's second run gave another value. At first such a turn was given the first call's result, which [was a wrong answer](alarm-is-told-that-other-arguments-were-applied.md). That file has the fix.

## Cost

Calls and their key records grow by 8 bytes for each reading, up to 256 of them. Both hosts must be of this version, and so must the one that recorded the first call.

## Tests

`SavedWorkTest.turnPassesTheTime...` and `clientsCallPassesTheTime...`, which fail on d105f5d5. The alarms and messages of `TradingStorm` now pass the time too. The script exits with 0.
An independent review tried two callees, and state that clients change during the failover, and found [one bug](calls-to-two-objects-are-taken-for-one.md) and [another](alarm-is-told-that-other-arguments-were-applied.md).
