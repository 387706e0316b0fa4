# In a rolling upgrade with tokens, a retried `DELETE` applied twice

A tester of the operator's tools found it.

## How it showed

`checks/defects/upgrade-doubles-an-operators-delete.js` deletes an object through an upgraded edge, writes to it, and retries the `DELETE` under the same key through an edge of d105f5d5. The retry erased the acknowledged write.
In the other order the retry got `key_expired`, or was applied again if the host was old. The request that ends a quarantine had the same fault. No other operator's request takes a key.

## Cause

[An earlier fix](operators-key-blocks-a-callers.md) stored an operator's key under a hash, while d105f5d5 stores it bare. An old edge or an old host looked only for the form that it was given.

## Fix

An operator's key is bare again, with or without tokens. So old and new edges and hosts, in any mix, look for the same record, and a retry gets the first result. That now also holds while tokens are turned on or off.

The earlier bug is fixed on the host instead. A bare key does not count against a caller if its record has the fingerprint of an operator's request. An opaque key outlasts its record, so an operator's request also leaves a marker,
which the host looks up when it finds that the bare key has expired.

## Cost

An operator's request with an opaque key stores a second, small record. A call whose rival key is opaque and has expired takes one more lookup.

If an old edge or host took the operator's request, there is no marker. Once the key window has passed, a caller who uses that same opaque key on that object gets `key_expired`, and nothing is applied. So does a caller who reuses an operator's UUIDv7 that was dated more than a window ahead.

## Tests

`RetriedKeysTest.operatorRetriesWhileBothVersionsRun_itGetsTheFirstResult` tries both requests and both kinds of key, by way of a new edge and host, an old edge and an old host, in every order. Four of its six cases fail without the fix.
`operatorHasUsedAKey_itIsStillNewToACaller` still holds the earlier fix, and `operatorReusesTheKeyOfACallWithoutAToken...` shows that an operator's request cannot hide a client's use of the key.
The script and its control exit with 0. They need `OLD_TREE`.

A second tester retried both requests through old and new edges and hosts, on used, unused and deleted names, across restarts, moves and the end of the key window, and mixed one key among an operator and callers with and without tokens in 864 ways. Nothing applied twice, and a caller beside an operator was refused only as the cost above says, so the fix holds.
