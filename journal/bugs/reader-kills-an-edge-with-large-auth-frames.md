# A token that may only read could end a node with large `auth` frames

A tester of the clients found it. The [queue for checks of tokens](forged-tokens-and-handshakes-starve-an-edge.md), which is newer than d105f5d5, had caused it.

## How it showed

One reader opened 6,600 sockets. Most sent a small forged token, which made the queue some seconds long. The others each sent a token of 4 MB.
After about 220 of those, a node with a heap of 1 GiB ended with `OutOfMemoryError`.

## Cause

A check that waited kept its whole frame. The connection's budget had stopped counting that frame when the socket took it.

## Fix

A check that waits keeps only the frame's id and token, and the connection's budget counts them. Beyond the budget the socket is closed.
Requests and handshakes wait in the same queue, and were already counted until they are served.

## Cost

None for a socket whose token has a legal size.

## Tests

`CryptoFloodTest.aLargeTokenWaitsForItsCheck…` fails without the fix. `checks/defects/reader-kills-an-edge-with-large-auth-frames.js` showed the bug three times in three, and now passes.
A second tester put the 4 MB into another member of the frame, beside a token of 3 kB, and the node lived. The same tester found that an `auth` frame overtakes calls that wait for admission, which `checks/defects/auth-frame-overtakes-waiting-calls.js` shows.
