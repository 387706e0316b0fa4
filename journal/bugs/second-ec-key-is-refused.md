# A second key on another curve was refused

Found by the tester of the holds and of the fixes to keys.

## How it showed

With a P-256 and a P-384 key in `--jwt-keys`, the tokens of whichever came second got 401.

## Cause

Both counted as candidates, and the verifier of the first threw for the other's algorithm.

## Fix

Only keys on the algorithm's curve are candidates.

## Cost

None.

## Tests

`SigningKeysTest`, and the script of this name.
