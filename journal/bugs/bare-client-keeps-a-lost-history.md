# A client that names no generation can keep a lost history after a restore

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

It was fixed later by changing the interface, as [clients are told the truth](../clients-are-told-the-truth.md) describes. What follows is the account from before that.

## How it showed

By reading. A client resumes with only `?after=N`, where N is from the history that a restore has lost, and does so after `--reload-sockets-for` has passed. It is believed.

## Cause

A restored object uses the lost events' numbers again. So that client's request is, byte for byte, the request of one that has just read N from the restored object. Whatever an edge answers, it answers to both.

## Fix

None is possible while the interface stays as it is. It makes two promises: `seq` counts an object's events from 1 without a gap, and a socket that resumes with `after` alone
gets the events that follow, as long as those are kept.

Take a backup in which an object has 10 events. The old cluster goes on to 15, and is lost with all that it knew. The restored object then emits ten events, which by the first promise are 11 to 20.

1. In one run, a client that saw the old event 15 connects with `?after=15`. It must get a reset.
2. In another, a client that has just read the new event 15 over HTTP connects with `?after=15`. By the second promise it must get event 16.

The cluster's state, the time and the request can be the same in both runs. So it gives the same answer, and that is wrong in one of them. Each way out gives up a promise:

- **Reset both, for ever.** A client that answers a reset by reloading and opening a new socket could then never subscribe again, and a subscriber with no handler for resets would always fail. That
  harms every such client of a restored cluster for good, so we judged it the worse bug. An operator who knows the clients can choose it with a very long `--reload-sockets-for`.
- **Never use a number again,** by letting each object's events jump ahead in a restore, as epochs do. That is a gap.
- **Demand `generation` of every client.** That refuses the second run's request, which the interface allows.

Our own clients name their generation [from their first `hello` on](client-misses-the-reset-after-a-restore.md). They are exposed only with an `after` that the program has kept from before the restore, in a subscription that had never connected.

Such an `after` is also believed within the hour, if it [inherits the generation](client-misses-the-reset-after-a-restore.md) of another subscription that has just been reset and closed. The same argument holds
there: the client library gets the same calls from a program that has reloaded as from one that has not. Inheriting nothing would reset the first without end.

## Cost

None.

## Tests

`LostHistoryTest` and `SubscriptionsTest.anotherSubscriberComesFirstWithALostNumber_…`, which are expected to fail. An independent review looked for a fix, and wrote down the argument above instead.
