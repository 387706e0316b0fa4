# Over HTTPS, a client that sends close_notify loses the answers that it is owed

This is open.

## How it showed

A client sends a request over TLS, ends its own side with `close_notify`, and goes on reading. It gets no answer, though the call may have been applied. The same client over plain TCP gets its answer.

## Cause

It seems that Netty's engine for BoringSSL closes both directions when it reads that alert, as TLS 1.2 demands. It is not new: a node of d105f5d5 applied such a call and gave no answer.

## Fix

None yet. A client should keep its side open until it has its answers, or repeat the call under the same key.

## Cost

None.

## Tests

`TlsHalfCloseTest.theClientEndsItsSide_itGetsItsAnswer_expectedToFail` shows it.
