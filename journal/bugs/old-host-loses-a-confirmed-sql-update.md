# An old host lost a confirmed SQL update

The tester of the fixes to keys and homes found it. No release has it.

## How it showed

During an upgrade, a new host changed pages that a migration had staged. After a failover to an old host, 879 of 5,000 rows had their old values.

## Cause

`GuardedState` did not pass on the question whether the format allows such changes, and the default answer was yes.

## Fix

It passes it on, and there is no default.

## Cost

None.

## Tests

`SqlMigrationTest`.
