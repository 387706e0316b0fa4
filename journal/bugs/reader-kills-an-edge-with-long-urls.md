# A reader ended an edge with long URLs

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A read-only token opened 7,000 sockets with a parameter of 63 KB. The edge ran out of heap.

## Cause

A socket kept its parameters for life, as JSON of twice that size, and its whole request until it had its seat. Neither was counted.

## Fix

The request and its parameters are charged to the connection while the socket waits for its seat. They are dropped once it is admitted, refused or closed.

## Cost

None.

## Tests

In `SocketMemoryTest`, `aSocketHasALongUrl_itIsCountedUntilItIsAdmittedAndThenDropped` fails without the fix. `checks/defects/reader-kills-an-edge-with-long-urls.js` passes on the fixed code.
