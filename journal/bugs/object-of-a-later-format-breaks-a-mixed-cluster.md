# An object of a later format broke a mixed cluster

Found by the tester of the operator's tools.

## How it showed

`restore --object --forget-keys` took a backup of format 4 into a cluster at format 3. Hosts of 0.3.0 then failed every call of that object.

## Cause

Only a whole restore compared the formats.

## Fix

Both use `Manifest.requireFormatIn`.

## Cost

Such a restore waits for the upgrade.

## Tests

`BackedUpObjectTest`, and the script of this name.
