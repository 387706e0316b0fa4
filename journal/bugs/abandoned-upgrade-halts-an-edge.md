# A client that hangs up while it waits for its seat does the edge no harm

Seed 41 of `torture` found this, on overloaded cores.

## How it showed

After two of three restarts of the whole cluster, one node halted with a `NullPointerException` in `Socket.negotiate`. Many sockets were then waiting for their objects, and their clients were giving up.

## Cause

A socket drops its request when its connection closes, and tells its room in a later task. If the owner's answer came in between, the room seated the socket. The choice of compression then read the request's headers.

## Fix

Like the rest of the handshake, that choice is made only for a connection that is still open.

## Tests

`AbandonedUpgradeTest` fails without the fix, both for a socket that is seated and for one that its object turns away.
