# The nginx file refused raw sockets, and broke quiet streams

A tester found it.

## How it showed

Raw sockets got 404 behind `deploy/nginx.conf`, and an effect's stream broke after a minute of silence.

## Cause

The list of paths was written by hand, and no test compared it with the protocol. One time-out served calls and streams.

## Fix

The file passes `/v1/raw/`, and lets `/v1/http/` be silent for 35 minutes.

## Cost

A handler's request to a frozen edge now waits until its client gives up.

## Tests

`nginx.test.js` now tries every path of the OpenAPI file. `raw-sockets-get-404-behind-nginx` and `nginx-breaks-a-stream-whose-effect-is-quiet` are in `checks/defects/field`.
