# A writing call showed a stranger the first response

The author of [the check of senders](stranger-spoils-a-webhooks-key.md) admitted it.

## How it showed

A public handler counted each request in another object, and then checked its signature. A stranger who repeated a key and its body got the first response.

## Cause

The turn that judges a repeat stopped at the first writing call, since a callee might do what cannot be rolled back. It took that call for the handler's consent.

## Fix

That turn is a dry run. It makes all its calls, independent ones too, as parts of one transaction, which is then rolled back. The handler always runs to its end, and calls are no longer a special case.

## Cost

A repeat locks its callees for a moment. If one of them rejects it, as for a payment that it already has, the repeat gets `key_expired` and not the first response.

## What is open

A handler that writes and then refuses with a status of 2xx still shows the first response. The host cannot tell that from a success. Comparing the bodies was considered, but an honest repeat's differs too, since the state has changed.

## Tests

`PublicPathsTest.handlerWritesToAnotherObjectBeforeItsCheck_aStrangerLearnsNothing`, and an expected failure beside it.
