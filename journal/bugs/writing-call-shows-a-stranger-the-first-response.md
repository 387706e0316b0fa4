# A writing call showed a stranger the first response

The author of [the check of senders](stranger-spoils-a-webhooks-key.md) admitted it.

## How it showed

A public handler counted each request in another object, and then checked its signature. A stranger who repeated a key and its body got the first response.

## Cause

The turn that judges a repeat stopped at the first writing call, since a callee might do what cannot be rolled back. It took that call for the handler's consent.

## Fix

That turn now makes its ordinary calls, and rolls them back. It stops only when it or a callee comes to an independent call that writes. That counts as consent only if the first turn made one too, since it may be the record of a failed login.

## Cost

A repeat locks its callees for a moment. If one of them rejects it, as for a payment that it already has, the repeat gets `key_expired` and not the first response.

## What is open

A handler that calls independently both for a stranger and for the sender still shows the first response. Making such calls as a part of the turn was built and undone, since the handler then [answers with what it believes to be saved](repeat-gets-a-number-that-was-rolled-back.md).
We also considered making them so only to judge the repeat, without ever showing that run's answer. But a callee that has already been charged then answers differently, and the honest sender of every such handler would be refused. Counting only 401 and 403 as refusals would miss the many webhooks that answer 400. Neither was built.

The converse is open too. If only the handler's branch for a request that it has already seen calls independently, an honest repeat with other headers gets `key_expired`. Nothing applies twice. Up to that call, the run looks just like one that records a failed login, so letting it pass would show strangers the first response.

A handler that writes and then refuses with a status of 2xx still shows the first response. The host cannot tell that from a success. Comparing the bodies was considered, but an honest repeat's differs too, since the state has changed.

## Tests

`PublicPathsTest.handlerWritesToAnotherObjectBeforeItsCheck_aStrangerLearnsNothing`, and three expected failures beside it.
