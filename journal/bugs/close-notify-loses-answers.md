# Over HTTPS, a client that sent close_notify lost the answers that it was owed

A review of the HTTP port found it.

## How it showed

A client sends a request over TLS, ends its own side with `close_notify`, and goes on reading. It got no answer, though the call may have been applied. The same client over plain TCP gets its answer.

## Cause

Netty's engine for BoringSSL closes both directions when it reads that alert, as TLS 1.2 demands.

## Fix

The alert is encrypted and may be padded, so it cannot be recognised from outside. But nothing follows it. So while a connection of HTTP/1.1 is owed an answer, the latest record that has come is kept from the engine (`TlsRecordGate`).
If that record belongs to a request, the request would have waited for the same answer anyway. The end of the input is passed on after it.

HTTP/2 and WebSockets have their own frames for closing, and are as they were.

## Cost

One more decoder in front of TLS, which reads five bytes of each record. It has not been measured.

## Tests

`TlsHalfCloseTest`. Its case `theClientEndsItsSide_itGetsItsAnswer` was expected to fail before the fix, and did.
An independent review read the gate against moves between loops, pipelining and 100-continue. It found that [a large answer to such a client was cut short](idle-socket-drops-out-of-epoll.md), with or without TLS.
