# A writing call showed a stranger the first response

The author of [the check of senders](stranger-spoils-a-webhooks-key.md) admitted it.

## How it showed

A public handler counted each request in another object, and then checked its signature. A stranger who repeated a key and its body got the first response.

## Cause

The turn that judges a repeat stopped at the first writing call, since a callee might do what cannot be rolled back. It took that call for the handler's consent.

## Fix

That turn now makes its ordinary calls, and rolls them back. It stops only when it or a callee comes to an independent call that writes.

## Cost

A repeat locks its callees for a moment. If one of them rejects it, as for a payment that it already has, the repeat gets `key_expired` and not the first response.

## What is open

An independent call before the check still shows the first response. Making such calls as a part of the turn was built and undone, since the handler then [answers with what it believes to be saved](repeat-gets-a-number-that-was-rolled-back.md).

A handler that writes and then refuses with a status of 2xx still shows the first response. The host cannot tell that from a success. Comparing the bodies was considered, but an honest repeat's differs too, since the state has changed.

## Tests

`PublicPathsTest.handlerWritesToAnotherObjectBeforeItsCheck_aStrangerLearnsNothing`, and two expected failures beside it.
