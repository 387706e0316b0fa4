# A backup failed at its end when a 404 broke off

Found by the tester of the operator's tools.

## How it showed

The connection closed within the 404 by which the store said that there was no manifest yet. The backup exited with 1.

## Cause

The SDK found no error code in that answer, and `S3Retries` took it for final.

## Fix

A refusal without a code is repeated five times. At first it was repeated for 15 s from the request's start, which an outage could use up (`operator/backup-fails-on-a-cut-404-after-an-outage`).

## Cost

An endpoint that is no S3 store is reported about 6 s later.

## Tests

`S3FailuresTest`, and the script of this name.
