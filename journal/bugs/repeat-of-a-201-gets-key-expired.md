# The repeat of a 201 got `key_expired`

The tester of the clients and connectors found it, in the first fix of [strangers' keys](stranger-spoils-a-webhooks-key.md). No release has it.

## How it showed

A `PUT` answered 201, and its repeat with a fresh timestamp was refused.

## Cause

The handler would now have answered 200, and `SenderCheck` demanded the same status.

## Fix

Any two statuses from 200 to 299 count as alike.

## Cost

None.

## Tests

`PublicPathsTest`.
