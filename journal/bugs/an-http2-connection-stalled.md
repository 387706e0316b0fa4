# An HTTP/2 connection stalled, and the cause was in the client

## How it showed

In an early check from outside, Node's client stopped getting answers on one HTTP/2 connection. That run's record is gone, so we tried to make it happen again.

## Cause

We drove four connections from Node, with 150 callers each, while nodes were paused. Those with small bodies never stalled, with or without cancelled calls. One with large bodies and cancelled calls got no answer for 30 s.

A relay that counted frames showed the edge at work all along. It renewed the connection's window, and sent about 250 responses a second. Node reset each of those streams itself, and showed its caller none.
The same load against Node's own HTTP/2 server failed in the same way, and at the same time. It seems that Node goes on counting the bodies of cancelled uploads toward the memory of its session.

At d105f5d5 there was a second way, which was ours: [cancelled calls closed the connection](failover-closes-an-http2-connection.md). The same load showed it there, and no longer does. We cannot say which of the two the early check met.

## Fix

None is needed in the edge. A client on Node that cancels large uploads should open a new session when its streams begin to fail.

## Cost

None.

## Tests

None. The runs were made by hand.
