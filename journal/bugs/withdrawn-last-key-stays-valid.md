# Withdrawing the last signing key withdrew nothing

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/withdrawn-last-key-stays-valid.js`, a token could still write 15 s after its JWKS had become `{"keys": []}`. By reading, the same held for a JWKS at a URL, a file of secrets and a file of admin tokens. Sockets also outlived any withdrawn key until their tokens expired, and a thief signs tokens that never do.

## Cause

An empty list counted as a file that cannot be used, and then the last good value stays in use. A socket's token was checked only when it arrived.

## Fix

A file that lists nothing, or is missing, at three checks in a row refuses everything. One check is not enough, because a file that is rewritten in place is empty for a moment. A provider's empty set counts at once. The answer is 401, and not the 503 of an edge that has not fetched its keys yet.

A verified token remembers which key signed it. `KeyWithdrawalWatch` looks once a second on each loop whether the keys have changed, and treats the token of a socket whose key has gone as expired.

## Cost

A file of credentials that is missing for two seconds now locks its users out until it is back. A token that names no key, where there are several, has its signature checked twice when it is first seen.

## Tests

`WithdrawalTest` and `KeyWithdrawalWatchTest`. Both fail without the fix. The script exits 0.
