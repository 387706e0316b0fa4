# A starved edge left an HTTP/2 connection unanswered

The check from outside found it.

## How it showed

An edge had just restarted, on too few cores. One HTTP/2 connection with 18 calls a second got no answer for 35 to 44 s. The same edge answered HTTP/1.1 in a median of 0.4 to 5 s.

## Cause

We found it by reading, and a test shows the mechanism. The run itself was not repeated.

On a cold and starved loop, each request takes longer than a connection's turn of half a millisecond. So the connection's second request always became a backlog.
The loop gave its backlogs as much time as it had just spent on all else, but at most 20 ms. Yet one pass over its sockets took seconds, since it served a request for each of many HTTP/1.1 connections.
The HTTP/2 connection thus got about 1% of the loop, which was a few calls in a pass during which dozens came. Once it was 20 s behind, its client gave up on every call before its turn.

## Fix

A slice has no fixed limit now. Beyond 20 ms it is a quarter of the time spent on all else (`Slices`). TLS handshakes and the checks of new tokens had the same limit, and have the same fix.

## Cost

While there is a backlog, a pass that already takes over 80 ms takes up to a quarter longer.

## Tests

`Http2ConnectionTest` has a loop whose pass takes 2 s, and a connection with 36 requests of 10 ms each. All must be served before the next pass.
