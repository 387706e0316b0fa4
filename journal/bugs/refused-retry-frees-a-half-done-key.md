# A socket's refused retry lets another call take the key of a half-done turn

One tester of replayed calls suspected it from reading, and another showed it. It is a gap in [an earlier fix](another-call-runs-under-a-half-done-key.md).

## How it showed

A client's call changed another object and timed out. Its retry over a socket was refused, because an alarm of that object was half done. A different call under the same key then ran, where it should have got `key_reused`.
The first call now got `key_reused` with `applied: "no"`, although its callee had been changed (`checks/defects/refused-retry-frees-a-half-done-key.js`). If the refused retry comes over HTTP, all is well.

## Cause

`TurnRunner.commit` records even a retryable refusal if the call came over a socket. That record replaces the half-done one, and has the status `OVERLOADED`. `CallRecords.isHeldByAnotherCall` looked only for `CALLEE_TIMED_OUT`.

## Fix

The new record still says that other objects may have been changed. The check now goes by that for every status that leaves a key free, so the other call gets `key_reused`, and the first can still finish.

## Cost

None. No format has changed.

## Tests

`RefusedRetryTest.retryCameOverASocket…` fails without the fix, and the script exits with 0. No tester has yet tried to break the fix.
