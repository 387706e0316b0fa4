# The TypeScript client lost a presence that was over the rate

## How it showed

A tester of the clients set 100 presences in a burst, with `--max-rate-per-caller 20`. The other viewer still saw an old one 25 s later.
The tester also noticed that a parameter could be named `access_token`, which the edge takes for itself.

## Cause

The edge refuses such a frame with an `error` frame, which the client ignored.

## Fix

After an error that may be retried, the client waits 250 ms and sends its latest presence again. `subscribe` throws on a parameter named `access_token`.

## Cost

A socket that is over the rate sends up to four more frames a second. A token can no longer be passed among the parameters, and needs the option `token`.

## Tests

`clients/typescript/test/subscriptions.test.js`, and `checks/defects/presence-over-the-rate-is-lost.js`.
