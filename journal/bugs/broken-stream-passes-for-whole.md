# A streamed body that broke off passed for the whole

It was found by `checks/defects/http2/broken-stream-passes-for-whole.js`. It lost no write, but gave Node's client of HTTP/2 a wrong answer.

## Cause

When an effect failed or its owner died, the edge reset the response's stream with the code `CANCEL`. Node's `http2` reports an error for every code but that one and `NO_ERROR`, so it showed an ordinary end. curl reported the error.

## Fix

The edge now resets with `INTERNAL_ERROR`. `Http2ConnectionTest` expects that code.

Node also reports an ordinary end when the connection is lost, as when the edge's process ends. The manual tells its users to check `rstCode`.

## What else was tried

The folder's other scripts cross HTTP/2, sockets and TypeScript's batches with overload, a transfer, moves, freezes, an outage and a restart. They found nothing.
