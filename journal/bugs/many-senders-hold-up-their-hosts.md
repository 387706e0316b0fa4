# Many senders to one receiver held up their hosts

A tester found it.

## How it showed

100,000 objects each sent one message to a receiver whose turn takes 1 ms. The receiver worked at under half of its pace, and unrelated messages, alarms and writes waited for tens of seconds.

## Cause

Each sender had its own window and its own pause of at most 4 s, so the attempts grew with the number of waiting senders. Each of them also saved a new wake-up every two seconds.

## Fix

A host's loop limits the rounds that are open at one receiver (`ReceiverLines`). The other senders wait in line, and send nothing. Senders whose last round was in vain have a second line, whose places rest for a second after each further vain round. With one line, messages that wait for another jar would have held up sound ones.

A sender that only waits in a long line puts its wake-up off by 5 ms for each sender in it, up to 30 s. A new item brings the wake-up forward again.

In one run on four cores, the longest unrelated wait was 1.9 s while the clients were sending, and 0.3 s afterwards. The receiver took 630 messages a second. The tester had measured 777 with 20 senders.

## Cost

If a host dies while thousands of its objects wait for one receiver, their messages resume within 30 s and not within 3 s. A burst of over 256 senders on one loop to one receiver takes a few round trips more, while the window opens.

## Tests

`CrowdedReceiverTest`, and `checks/defects/limits/many-senders-to-one-receiver-hold-up-their-hosts.js`.
