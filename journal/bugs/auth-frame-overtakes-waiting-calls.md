# A socket's calls were judged by a token that it sent after them

A second tester of the edge found it.

## How it showed

A socket on an overloaded object sent a read, a write and then an `auth` frame. In 25 s, 237 writes that were sent under a reader's token were stored, and 226 that were sent under a writer's were refused for good.
The caller held both tokens, so nobody gained a right that they lacked.

## Cause

While a socket's calls wait for admission, further calls join them unparsed. Each took the socket's caller only when its wait ended, and an `auth` frame does not wait.

## Fix

A frame keeps the caller that the socket had when it arrived.

## Cost

A waiting call holds one more reference.

## Tests

`WaitingCallsTokenTest` fails without the fix, in both directions. `checks/defects/auth-frame-overtakes-waiting-calls.js` showed the bug, and now passes.

A second tester pipelined six new tokens at a time between writes to an overloaded object, in both orders of a frame's members, while a node died (`checks/defects/writers-and-tokens-in-vacant-rooms.js`). No call was judged by the wrong token, or applied out of order.
