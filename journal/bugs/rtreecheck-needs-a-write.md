# `rtreecheck()` failed unless its turn had written

## Cause

A turn begins its transaction with its first write. Outside one, SQLite 3.40 wraps this function in a `BEGIN` and an `END` of its own, and the authorizer refused those as it refuses an object's.

## Fix

The authorizer allows them while a statement is running and the turn has no transaction. An object's own `BEGIN` is authorized while it is prepared, before it runs, and so is still refused.
Beginning a transaction for every read would have cost each reading turn two more statements.

## Tests

`SqlLimitsTest.rtreeIsCheckedBeforeAnyWrite_…` fails without the fix.
