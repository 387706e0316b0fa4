# A refused request applied later

The tester of the clients and connectors found it, in the first fix of [strangers' keys](stranger-spoils-a-webhooks-key.md). No release has it.

## How it showed

A client's retry was rejected on a public path. Its delayed first attempt came through another proxy, and applied.

## Cause

A refusal held only for copies with the very same headers, and `X-Forwarded-For` differed.

## Fix

A refusal uses up a key that nobody else can have: that of a token's holder, and a UUIDv7, as our clients make them. Ignoring the proxies' headers would have let in strangers where a handler trusts an address.

## Cost

Without a token, a request under any other key is judged anew if its headers differ. A late copy cannot be told from the real sender who comes after an impostor.

## Tests

`PublicPathsTest`.
