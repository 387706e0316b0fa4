# Unreadable piece of a restore counts as empty

It was found by the reviewer, by reading.

## How it showed

With a forged row in the simulation, the object served a state that lacked that piece.

## Cause

`RestoreRows` took a row that it could not parse for an absent one.

## Fix

The object refuses its calls with a retryable error.

## Cost

Such an object stays down. Storage has checksums, so it takes another bug or a forged row.

## Test

`ObjectRestoreTest`.
