# After one expired token, a connection's good tokens were refused for as long as somebody forged

A second tester of the edge found it. The [limit on waiting checks](forged-tokens-shut-out-large-calls.md), which is newer than d105f5d5, had caused it.

## How it showed

A client sent an expired token, got 401, and sent a fresh one on the same connection. A reader at another address sent forged `auth` frames on 4,000 sockets. The client got 429 on 25 of 25 tries.

## Cause

All connections that had shown a bad token shared one place in the queue of checks, and so one limit. The forger kept that place full.

## Fix

Those connections still share one turn, so a forger gains nothing from many addresses. But within that turn, each address now has its own place and its own share of the limit, and the addresses take turns.
This covers every way in which an honest client can come to show a bad token, such as a withdrawn key, and it covers `auth` frames too.

A connection that has shown a bad token still shares its limit with the forgers at its own address, as [the documents](../../docs/security.md) say of a proxy.

## Cost

The queue keeps one more map for each turn. A forger may have one waiting request for each of its addresses, as it could already on new connections.

## Tests

`CryptoFloodTest.forgersFillTheirShareOfTheQueue_anotherAddress…` fails without the fix, and `forgersHaveManyAddresses…` guards the shared turn. `checks/defects/expired-token-shuts-out-its-connection.js` showed the bug, and now passes.

A second tester spread the forger's sockets over 100 and then 4,000 addresses. The honest clients were served at their first try, after 0.6 s and 3 s.
