# A later migration forgot a breaking one

## How it showed

The tester of SQL found it. It was a lead from reading: code that declared a breaking migration as an ordinary one let older code in again.

## Cause

`Migrations.applyTo` stored the code's least version, whatever the database had.

## Fix

The least version only rises.

## Cost

None.

## Tests

`SqlMigrationTest.laterCodeNoLongerCallsAMigrationBreaking_olderCodeIsStillRefused`.
