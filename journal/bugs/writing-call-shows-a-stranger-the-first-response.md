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

## The guess goes

That fix still took a write for the handler's consent. A stranger got the first response from a handler that called independently before its check, or wrote and then refused with 200. One accepted partner also got another's response, if their keys and bodies were the same.

No sign of consent is exact, so `SenderCheck` looks for none. A repeat with other headers is shown only what the handler answers to that repeat, in a run with ids of its own. The first response is shown if that answer equals it, and then it tells nothing new.

| Also considered | Why not |
|---|---|
| Never run the handler, and refuse every such repeat | A provider that signs each attempt afresh would go on retrying an event that was applied |
| Give the first status with no body | A client that needs the body would take it for the response |
| Run with the first request's ids | Any other accepted sender would learn them |
| Make independent calls a part of that run | The handler then [answers with what it believes to be saved](repeat-gets-a-number-that-was-rolled-back.md) |

An honest repeat with other headers now gets `key_expired` if its response holds an id or depends on what the first attempt changed, or if its handler calls independently. A UUIDv7 avoids that.

The run is rolled back, so a handler's own count of failed logins misses it. Whoever knows the key and the body of an accepted request can try other headers under them, limited only by `--max-rate-per-caller`.

## Tests

`PublicPathsTest`.
