# A late retry of a half-done call gets a 500, and not `key_expired`

A tester found it in a further run from outside, with drains amid faults and a key window of 40 s.

## How it showed

A client retried a call for 90 s. Its turn had called another object, and had never finished. The last retry got `object_failed`, with `applied: "unknown"` and the detail that the callee's key was older than the key window.
[The documents](../../docs/messages.md#calls) promise `key_expired`. Both are final, nothing was applied twice, and "unknown" was true.

## Cause

The key of the turn's call expires at the callee a window after its first use. While the client keeps retrying, its own key does not expire at the same time, so the turn runs once more and fails on the callee's `key_expired`.

## Fix

A turn that fails after a callee has refused one of its keys as expired says so in its reply and its record. The edge then tells the client `key_expired`.

The host does not answer with that status itself. An edge would take it to mean that nothing has run, and would run the turn again under a new key of its own.

## Cost

An edge of 0.3.0 still says `object_failed`.

## Tests

`LateRetryTest`.
