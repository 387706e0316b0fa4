# A reader's calls on an unused name were applied out of order

## How it showed

A tester of the clients found it under a random load, and wrote `checks/defects/readers-calls-apply-out-of-order.js`. A socket whose token may only read is opened on an unused name, and sends many reads as the first writer comes.
On 25 of 40 sockets a later read saw an older state than an earlier one, which breaks promise 26. No fault was needed.

## Cause

It came with [the fix that keeps readers from creating objects](reader-fills-the-stores-disks.md). Their room has no subscription, so each read was routed by itself, and nothing ordered them. The edge only checked that no later write had passed a read.

## Fix

Such a read is now an ordinary call of its room, which is tried on empty state while there is no subscription (`VacantRoomReads`). Only answers that no owner gave are passed on, and in the order of the socket's calls.
An answer from an owner is dropped, and makes the room subscribe. The subscription then sends every unanswered call again, in order, as it does after a failover. The refusal of a read that a write had passed is no longer needed.

To send one read at a time would have been simpler. But a socket would then get one answer for each round trip, and a client that asks more often would run out of time.

## Cost

The reads that are out when the name comes into use run twice, and wait for the room to subscribe. An answer waits for those of its socket's earlier reads. No format or protocol changed.

## Tests

`ReadersSocketTest.itsFirstReadIsTurnedBack…` and `itsFirstReadIsLost…` fail without the fix. Two further cases have a stream of reads as the first writes come, and a write that follows a read. The script exits with 0.
A second tester mixed reads, writes and changes of token on 824 unused names while nodes were paused. None of 139,000 answers was out of order or stale.
