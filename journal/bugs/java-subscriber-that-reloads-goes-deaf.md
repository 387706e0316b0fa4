# A Java subscriber that closed its own subscription could make no more calls

It was found by a tester of the clients.

## How it showed

In `onReset` a subscriber closed its subscription, read the state, and subscribed afresh. The read was refused as `aborted`, nobody was told, and no more events came (`checks/defects/java-subscriber-that-reloads-goes-deaf.js`). It takes no fault.

## Cause

`close` interrupted the subscription's thread, even when it was called on that thread, and the client makes no call on an interrupted thread. Whatever the subscriber threw after `close` was dropped.

## Fix

`close` interrupts only from another thread. What the subscriber throws is reported unless it was interrupted. The fix has no cost.

## Tests

`SubscriptionsTest.subscriberClosesItsOwnSubscription_itIsNotInterrupted…` fails without the fix, and the script exits with 0.
