# A subscription behind a proxy without WebSockets never gave up

CI found it. No release has it.

## How it showed

`SurroundingsTest` hung, since the TypeScript client never said `no_websocket`.

## Cause

The client had begun to take any text with the status 200 for a proxy's own page, and `/healthz/socket` answers with text.

## Fix

That probe accepts any 200. The test also closes its subscription in the end, so that it fails instead of hanging.

## Cost

None.

## Tests

`nginx.test.js`.
