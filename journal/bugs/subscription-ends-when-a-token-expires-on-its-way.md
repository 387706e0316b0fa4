# A subscription ended for good if its token expired on its way

It was found by a tester of the clients.

## How it showed

An edge was paused for 14 s while a Java subscription waited for its handshake. The token had expired when the edge woke, and the subscription ended with `unauthenticated`
(`checks/defects/java-subscription-ends-when-a-token-expires-on-its-way.js`). The TypeScript client had the same gap in the request with which it asks why a socket did not open.

## Cause

Both clients took the first 401 as final, although their calls ask for another token once.

## Fix

Only a second 401 in a row ends a subscription. So a token that is really bad is reported one attempt later.

## Tests

`SubscriptionsTest.tokenIsRefusedOnceAtATime…` and "only a second refused token in a row…" in `subscriptions.test.js` fail without the fix. The script exits with 0.
