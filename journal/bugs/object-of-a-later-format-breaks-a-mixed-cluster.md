# An object of a later format broke a mixed cluster

Found by the tester of the operator's tools.

## How it showed

`restore --object --forget-keys` took a backup of format 4 into a cluster at format 3. Hosts of 0.3.0 then failed every call of that object. After a large migration they instead read 879 of 5,000 rows as they were before a confirmed update (`object-of-a-later-format-loses-a-sql-update`).

## Cause

Only a whole restore compared the formats.

## Fix

Both use `Manifest.requireFormatIn`.

## Cost

Such a restore waits for the upgrade.

## Tests

`BackedUpObjectTest`, and the script of this name.
