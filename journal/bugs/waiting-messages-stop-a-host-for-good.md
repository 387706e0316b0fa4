# Messages that waited for a slow receiver stopped their host for good

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Several objects sent faster than their receiver took. Their host then answered 429 for every object, and delivered nothing more, until it was restarted (`checks/defects/waiting-messages-stop-a-host-for-good.js`).

## Cause

Each dispatcher held its whole outbox in memory. That counted against `--object-bytes` and could not be evicted. Once it filled the budget, the host refused every load, including those by which messages are applied and removed.

## Fix

Items now wait in memory without their payloads, which `Payloads` caches. The payloads of messages may take a quarter of the budget, and those of effects another. Payloads that only wait may fill half of such a share.
The other half goes round among those that are about to be used, which are read again from their rows. So one receiver that is stuck holds up no other, and a successor that wakes every sender at once stays within the same bounds.

Once the items themselves take a quarter of the budget, each object reads only a window of about 64. A turn of bookkeeping reads about 1 MiB at most, since what it has loaded cannot be evicted.

While a host is in that last state, a receiver that is stuck does hold up its sender's later messages to others.

Every sender with a waiting message also stayed active, at about 2 KB, so some hundred thousand of them could fill a host until their receiver returned. A host that is short of memory may now let go of a sender that has only messages, none of which is getting through.
The shard wakes it again within 30 s, as it does after a failover.

## Cost

A payload that was let go costs a read from the shard each time that it is sent.

## Tests

`WaitingMessagesTest`, whose first three cases fail on d105f5d5. `moreSendersWait...` fails if senders are never let go. The script and its control exit with 0.
An independent review read the budget against closing, stopped effects and finished items, and found no fault.
A second one read the release of waiting senders against pending hooks, effects and wake-ups, and found none either.
A second one read the letting go of senders against running effects, hooks for undelivered messages and the write barrier, and found nothing that is lost or doubled.
