# Two clients get one random id

It was found by the tester of the edge.

## How it showed

Simultaneous readers got the same `randomId()`.

## Cause

Equal reads share one call.

## Fix

A reply says whether its turn or a callee drew an id, and the other readers then get calls of their own. Forbidding ids in reads would have broken sound programs.

## Cost

A second round trip for those readers. A socket's first such read gets a retryable error if a later write has been sent.

## Test

`SharedIdsTest`.
