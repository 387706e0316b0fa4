# Repeated rollback goes back twice

The manual admitted it, and the reader of the documents listed it.

## How it showed

A `deploy --rollback` that was interrupted and repeated went back two versions.

## Cause

The command could not tell a repeat from a second rollback.

## Fix

A rollback's deployment says what made it, and the command confirms it in the registry as its last step. A rollback that finds an unconfirmed one finishes that. A note on the command's machine would have missed a repeat from another.

## Cost

Three more calls for a rollback. A command that is killed between its confirmation and its exit still counts as finished. So does every rollback while the registry's host runs 0.3.0.

## Test

`RepeatedRollbackTest`.
