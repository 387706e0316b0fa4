# The repeat of a form got `key_reused`

Found by the tester of the clients and connectors.

## How it showed

The TypeScript client's `fetch` of a `FormData` ended in `OutcomeUnknownError`. The same call under that key was refused, although the form was saved.

## Cause

`Request` draws a random boundary for each call, and the body is part of what a key stands for.

## Fix

The client replaces it by the first boundary of a fixed series that the form does not contain.

## Cost

One more copy of the form. A repeat of what an older client has sent is still refused.

## Tests

`bytes.test.js`, and the script of this name.
