# Cancelled calls closed an HTTP/2 connection, with all its other calls

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

During a failover, callers that shared a connection gave up on 200 calls. The edge closed it with `ENHANCE_YOUR_CALM`, and the patient callers got no answer.

## Cause

Netty's guard against the "rapid reset" attack allows 200 cancellations in 30 s. That is fewer than the streams that may be open at once.

## Fix

The work is bounded instead. While a connection has 1,024 cancelled calls that are still running, its new streams get `REFUSED_STREAM`. Netty's guard now allows 10,000 cancellations a second.

## Cost

None.

## Tests

In `Http2ConnectionTest`, `thousandsOfCallsAreCancelled_onlySoManyRunAndTheOtherCallsAreAnswered` fails without the fix. `checks/defects/failover-closes-an-http2-connection.js` passes on the fixed code.
