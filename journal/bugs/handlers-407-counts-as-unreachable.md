# A handler's 407 counts as no answer in the TypeScript client

The tester of clients and connectors found it.

## How it showed

`object.fetch` repeats the request under its key until its time is up, and throws with the code `unreachable`.

## Cause

The status is meant for proxies, and `fetch` turns it into a network error that shows neither the status nor the headers.

## Test

`calls.test.js` has a case that is expected to fail.

## What is open

The client cannot mend this alone. The edge would have to send it another status, and the true one in a header. We did not change the protocol for that. Refusing the status in handlers would break those that follow the manual, which allows 200 to 599.
