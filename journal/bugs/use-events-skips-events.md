# `useEvents` skipped events when its parameters changed

The tester of clients and connectors found it by reading.

## How it showed

The events between the end of one socket and the start of the next were never delivered, and there was no reset.

## Cause

The new subscription had no `after`.

## Fix

It goes on from the former subscription's `seq` and `generation`. The hook cannot count events itself, since it has a position before the first one comes. So `Subscription` now shows its `seq`.

## Cost

None.

## Test

"useEvents keeps its place when its parameters change" in `clients/typescript/test/react.test.js`.
