# A read-only call showed a stranger the first response

The tester of the clients and connectors found it, in the first fix of [strangers' keys](stranger-spoils-a-webhooks-key.md). No release has it.

## How it showed

A handler checked its sender by calling a `@ReadOnly` method. A stranger who repeated a key and its body got the first response.

## Cause

`SenderCheck` took any call for a sign that the handler would act again.

## Fix

It makes the calls of `@ReadOnly` methods, and lets the handler go on.

## Cost

None.

## Tests

`PublicPathsTest`.
