# `useObjectState` gave up a load for a passing reason

The tester of clients and connectors found it by reading.

## How it showed

After a 401 or a quarantine's 500, the hook showed the error until the object's next event.

## Cause

It repeated a refused load only if the edge had marked the error as retryable.

## Fix

It also repeats those two. Other failures of the object's code are not repeated, since a read that runs too long would then burden its host for good.

## Cost

One read a second for as long as the refusal lasts. A quarantine has no error code of its own, so the hook knows it by the error's text.

## Test

"a load is repeated if …" in `clients/typescript/test/react.test.js`.
