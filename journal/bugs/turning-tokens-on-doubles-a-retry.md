# A retry was applied twice while tokens were turned on or off

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

`checks/defects/turning-tokens-on-doubles-a-retry.js` restarts one edge of three with `--jwt-secret-file`, and sends the same request to an edge of each kind, in both orders. Both edges applied it.

## Cause

An edge with tokens files a call under a hash of its key and its caller, and an edge without them under the bare key. Nothing connected the two.

## Fix

A call names a *rival* key, and is refused with `key_expired` if that has been used. The rival of a caller's call is the bare key. A caller's call also uses up a *marker*,
which is a hash of the key alone, and that is the rival of a bare call. Callers never look for the marker, so two of them can still use one key, and none can spoil another's.
The refusal never shows the first result. The marker is an ordinary key record with no result, so moves and backups carry it as they do any key. At first it had a commit of its own, just before the call's. From the third format on, the call's record names it, and the shard writes both rows.

The calls that a turn makes derive their rivals and markers as they derive their keys. So a turn that was lost after it had called another object does not apply that call again either.
The first form of this fix [could end a host](call-timed-out-at-the-gate-ends-a-host.md).

Version d105f5d5 left no markers, so a call that it took with a token was still applied again after tokens were turned off. But such a retry comes with its token. An edge that asks for none now reads the token's subject without
checking it, and takes that caller's form of the key as the rival. A forged token can only get its own call refused.

A retry of such a call that has no token cannot be linked to its hash. So [every call that may be one is refused](../old-keys.md).

## Cost

With tokens, each keyed call stores a second, small record. With or without them, the edge computes one more hash, and a key that has to be looked up takes two questions, side by side.
A key that was used without tokens is refused for every caller of that object. A caller who guesses a key can learn that it was used, though not its result.

`Call` has two new fields, which older nodes ignore, so the protection begins once all edges and hosts are upgraded. Calls that d105f5d5 took with tokens have no marker.

## Tests

`RetriedKeysTest` tries both directions and both kinds of key, at once, later, after a move and beyond the window, and with a turn that has called another object. Sixteen of
those cases fail without the fix. The script and its control exit with 0.
An independent review read markers against unfinished records and replaced failures, and found [a false `applied: "no"`](refused-call-has-charged-another-object.md). `RetriedKeysTest.olderEdgeTookTheCall...` and `UncheckedTokenTest` try a call of d105f5d5. `OldKeysTest` tries its retry with no token.
An independent review found that the unchecked subject never reaches a host or a rate limit, and that a deeply nested token does no harm (`UncheckedTokenTest`).
