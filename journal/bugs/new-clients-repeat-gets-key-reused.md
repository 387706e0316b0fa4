# A repeat with a null argument got `key_reused` during an upgrade

The tester of the upgrade found it. No release has it.

## How it showed

A client uploaded large bytes beside a null through an edge of 0.3.0. Its exact repeat reached a new edge, and was refused.

## Cause

The old edge ignores `Tenure-Nulls`, so one request had two fingerprints.

## Fix

Until the format is 4, a new edge that gets `key_reused` for such a request asks once more without the nulls. The key is taken, so that cannot apply anything twice. A fix in the host would not do, since the host may be old too.

## Cost

Until then, a call that only adds such nulls counts as a repeat. One that comes later, or that goes the other way, from a new edge to an old one, still gets `key_reused`.

## Tests

`ArgumentFormsTest.olderEdgeHasIgnoredTheNulls_theRepeatGetsTheFirstResult`, and the script `upgrade/new-clients-repeat-gets-key-reused`.
