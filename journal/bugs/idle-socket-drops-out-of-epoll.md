# A connection that its loop had stopped watching was closed when it was needed again

## How it showed

In run 33 of [the check from outside](../outside-runs.md), one socket on a cold HTTPS edge was closed with no close frame. The edge had logged `epoll_ctl(..) failed with error(-2)` half a second before, as it resumed reading a connection.

The same cause cut an answer short if its client had closed its own side and the answer did not fit into the socket's buffer. In the test, 175,616 bytes of 8 MiB arrived.

## Cause

When a loop waits for no event on a socket, Netty 4.2.21 removes the socket from epoll, and still takes it for registered. The next wait fails, and the connection is closed.
It waits for nothing once it has seen the client's end of input and reading is paused.

The socket of run 33 had not been closed by its client. But Netty finds a connection by its descriptor's number. If one connection is closed and another is accepted under that number within one batch of events, the new one gets the old one's end-of-input event.
It then works until backpressure first pauses it. A small program that forces this order got the same error. That it happened so in run 33 is inferred: many clients were giving up on that edge at the time.

## Fix

Such a socket stays in epoll, edge-triggered and with no events (`IdleRegistration`). This holds for all loops of a node.

## Cost

None.

## Tests

Both cases of `IdleRegistrationTest` fail without the fix. Run 33 was not repeated.
An independent review read the fix against resets, moves between loops and Java's own sockets, and found nothing.
