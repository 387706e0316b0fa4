# A subscription that began just after a key was withdrawn ended for good

Found by the tester of the clients and connectors.

## How it showed

A page renewed its token 5 s after the signing key was withdrawn. A `useEvents` whose parameters changed in between ended with `unauthenticated`.

## Cause

Only a subscription that had itself been connected waited for a new token.

## Fix

Once any subscription of a TypeScript client has been connected, all of that client's wait. The Java client replaces no subscription by itself, and is unchanged.

## Cost

Such a client reports a wrong token through `onProblem`, and ends the subscription only when the token expires.

## Tests

`subscriptions.test.js`, and the script of this name.
