# A client that flooded its room could dodge its own closeSocket

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. A socket that its object had closed could go on hearing events. One that ignored the close frame also stayed in views for a minute.

## Cause

A host ends a lane's subscription when it refuses one of its calls for overload, and a close was sent only to the subscriptions of that moment. A socket left its room only when its TCP connection closed.

## Fix

A host keeps its objects' closes for a minute, up to 2 MiB (`RecentCloses`), and repeats them to each new subscription. An edge acts on a close once. A socket that is sent away leaves its room as soon as its close frame is written. A failover can still lose a close, as the documents say.

## Cost

Up to 2 MiB for each of a host's loops. The messages are the same, so old and new nodes work together.

## Tests

Both cases of `ClosedSocketTest` fail without the fix.
