# An edge finished no handshake while its clients retried

A tester found it.

## How it showed

6,000 HTTPS clients came back to a restarted edge together. None was served, and `/readyz` gave no answer.

## Cause

`CryptoQueue` served the oldest first, and a handshake's second flight queued again at the end. Once the queue was 5 to 10 s long, all work went to connections that were about to time out.

## Fix

A handshake that has begun goes first in its address's turn. One that has waited 2 s to begin moves to a turn that all such share, the newest first.

Taking each address's newest first was tried before. It does nothing when every client has an address of its own. Letting later flights pass the queue would let a client hide the dear step behind a tiny first record.

## Cost

In a flood some clients wait until their time-out, while later ones are served.

## Tests

`CryptoQueueTest`, and `checks/defects/waits/reconnecting-clients-get-no-handshake.js`.
