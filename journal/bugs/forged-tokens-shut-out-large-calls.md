# A stranger's forged tokens shut out the larger calls of known clients

A tester of the clients found it. The [queue for checks of tokens](forged-tokens-and-handshakes-starve-an-edge.md), which is newer than d105f5d5, had caused it.

## How it showed

A stranger kept 30,000 requests with a forged token open on 150 connections of HTTP/2. A known client at another address got 429 for every read of 100 kB, for as long as that lasted.

## Cause

The waiting requests filled the edge's memory for connections. The queue had no limit, and a small request that waits for the node is never shed, so nothing made room.

## Fix

The queue's sources share 1,024 places on each loop, and each may have at least one. A request beyond its source's share is refused at once with a retryable 429.
A request that waits for its check may also be shed, like any other whose sender is unknown. That is for a stranger with many addresses.
It was tried alone first, and was not enough: young requests still filled the budget, and a read waited 16 s.

## Cost

If over a thousand new tokens and handshakes of one address wait on one loop, as in a storm of reconnections behind a proxy, further requests with a new token are refused instead of delayed.

## Tests

`CryptoFloodTest.forgersFillTheirShare…` and `aRequestWaitsForTheCheck…` each need one half of the fix. `checks/defects/forged-tokens-shut-out-large-calls.js` showed the bug, and now passes with a longest wait of 0.9 s.
A second tester forged from 1,500 connections with ever new addresses, and the known client waited at most 2.7 s. But a connection that has once shown an expired token is refused with the forgers, which `checks/defects/expired-token-shuts-out-its-connection.js` shows.
