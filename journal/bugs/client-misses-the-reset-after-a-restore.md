# Our own clients missed the reset after a restore

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A client loaded a quiet room and subscribed with `after`. It was away while the cluster was restored, and for longer than `--reload-sockets-for`. It then showed a lost post
among the new ones (`checks/defects/client-misses-the-reset-after-a-restore.js`).

## Cause

Both clients noted a generation only with an event or a reset, so this one resumed without naming any, and was believed.

Reading found a second way. A client gave the generation of an object's last reset to every later subscription on that object, also to one whose `after` was from the lost history.

## Fix

- From its first `hello` on, a subscription always names a generation. If that `hello` is a restored cluster's, a reset may follow it and be lost with the socket. So the subscription names 0, which
  such a cluster answers with a reset, until an event, a reset or a pong has come. It sends a ping at once.
- A reset's generation passes only from a subscription that has been closed, to one other, within 30 s, and only if that one has the same subscriber, or an `after` that is not below the reset's number. That is the subscriber
  which reloads and subscribes afresh, as Quillroom does, and which would otherwise be reset without end.

A number does not say where it is from. So a subscription that meets all of these conditions with a number from the lost history is still believed. `docs/backup.md` states the rule.

## Cost

On a restored cluster, a socket that is lost within a round trip of its first `hello` costs a needless reload.

## Tests

In Java's `SubscriptionsTest`: `roomIsQuiet_…`, `clusterIsRestored_…` and `subscriptionHadAReset_…`. In `subscriptions.test.js`: "a quiet subscription learns the generation" and "only the subscription
that replaces one with a reset". All fail on d105f5d5. The script exits with 0.

The test "a restored cluster's generation is named only once its reset has arrived" demanded that the second socket name no generation, by which a lost reset could stay lost. It now demands `generation=0`.

An independent review found that the replaced test is as strict as the old one, and found two faults in the rule for passing a generation on. A subscriber that reloaded and then went back to a
number below the reset's was reset again without end, which `BackupTest` showed. And a subscription that a reset had ended with an error passed its generation on, so a program that merely tried its
lost number again was believed. Both are fixed: see `subscriberReloadsAnOlderSnapshot_…` and `resetEndsASubscriptionWithAnError_…`, and their twins in TypeScript, which fail without that.
