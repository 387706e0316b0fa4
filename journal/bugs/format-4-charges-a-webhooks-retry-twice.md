# The rise to format 4 charged a webhook's retry twice

The tester of the upgrade found it, in the first fix of [strangers' keys](stranger-spoils-a-webhooks-key.md). No release has it.

## How it showed

A request without a scope made an independent call and timed out. After the format had risen, its retry drew another `randomId()` and charged again. Without an id, the call got `key_expired`, and the request failed for good (`format-4-fails-a-half-done-webhook-for-good`).

## Cause

The request's key changes its form with format 4, and ids and calls' keys follow from it.

## Fix

A turn that finds itself half done under the other form takes its ids and keys from that form.

## Cost

The repeat of a request that had finished before the rise gets `key_expired`, and not its first response.

## Tests

`PublicPathsTest`.
