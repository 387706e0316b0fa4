# A large migration shut out new objects

## How it showed

The tester of SQL found it. A migration that wrote 19 MB worked on stored databases, but the first write of every new object "wrote more than 16 MiB".

## Cause

A new database's migrations are part of its first turn, so that a read or a failed call creates no object. So they counted towards that turn's limits.

## Fix

If such a turn is about to be saved, and the migrations have made over 8 MiB, they get a commit of their own, as on a stored database. Then the turn runs again.

## Cost

Such a first write runs its code and the migrations twice. If the second run fails, or its transaction is undone, the migrated database stays.

## What is open

The first run is still made within the turn, so on an empty database the migrations must fit in 32 MiB and in the turn's time. To go on to a commit of their own at that limit would let any read of an unused name store that much. In a turn that has deleted its object they still count towards its 16 MiB.

## Tests

`SqlMigrationTest.aMigrationWritesMoreThanATurnMay_onlyAWriteCreatesANewObject`, and `aMigrationWritesOver32MiB_aNewObjectWorks_expectedToFail` for what is open.
