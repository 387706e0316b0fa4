# A stranger ended a node with a dozen connections

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A client with no token sent 2 MB of tiny requests ahead, read no answer, and closed its sending side. Twelve such connections filled a heap of 1 GiB.

## Cause

`HttpConnection` queued every decoded request, and relied on not reading the socket. But Netty reads to the end once a client has closed its side, and 16 bytes become 900 when they are decoded. The count of what the connection held was reset whenever one request was served.

## Fix

Decoding now stops while a request waits for its turn (`ReadThrottle`, `RequestDecoder`). What was sent ahead stays in the decoder's buffer, which is charged at its capacity (`DecoderMeter`). The end of the input is passed on only after that backlog, so a client that
pipelines and closes its side still gets every answer. Beyond the budget the connection is closed. WebSockets and HTTP/2 use the same throttle, and so does HTTPS.

Over HTTPS, a client that ends its side with `close_notify` does not get the answers that are still owed then. That is [open](close-notify-loses-answers.md).

## Cost

A request that is sent ahead waits for one more pass of the loop. Each write has one more listener.

## Tests

In `RequestMemoryTest`, `requestsAreSentAheadAndTheSendingSideIsClosed_theyAreCountedAndAllAnswered` fails without the fix. `checks/defects/stranger-kills-a-node-with-a-few-connections.js` passes on the fixed code.

An independent review sent a node with a heap of 1 GiB forged tokens, tiny chunks and unread `Expect` requests. It kept serving, and answered all of an honest client's 1,000 pipelined requests after a half-close.
