# A stopping edge cut off its HTTP/2 calls

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Calls that were under way on an HTTP/2 connection at SIGTERM applied, but got no answer.

## Cause

The edge closed the connection, and expected Netty to wait for its streams. Netty's builder sets that wait to zero.

## Fix

The edge sends a GOAWAY that rules out no stream, and closes once no stream is open. Streams that cross it are served for half a second, and then get `REFUSED_STREAM`.

Raising Netty's wait was tried first. With that, the body of a request that crossed the GOAWAY ended the whole connection.

## Cost

A stopping edge keeps an HTTP/2 connection for at least half a second, as it does one of HTTP/1.1.

## Tests

In `Http2ConnectionTest`, `theEdgeStopsWhileACallIsOut_thatIsAnsweredAndALateOneIsRefused` fails without the fix. `checks/defects/stopping-edge-drops-http2-calls.js` passes on the fixed code.
