# A second, longer secret was refused

Found by the tester of the operator's tools.

## How it showed

With a secret of 44 characters before one of 64, sound HS512 tokens of the second got 401.

## Cause

The first secret's verifier threw, as that of [another curve](second-ec-key-is-refused.md) had.

## Fix

A secret that is too short for an algorithm is no candidate for it.

## Cost

None.

## Tests

`SigningKeysTest`, and the script of this name.
