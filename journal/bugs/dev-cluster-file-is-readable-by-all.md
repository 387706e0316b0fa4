# Anybody on the machine could read the tokens of a secure development cluster

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. `dev --secure` wrote `cluster.json`, which has both tokens, with the usual mode.

## Cause

Only the files under `security/` were made private.

## Fix

The file is created for its owner alone if the cluster has credentials.

## Cost

None.

## Tests

`DevFolderTest` fails without the fix.
