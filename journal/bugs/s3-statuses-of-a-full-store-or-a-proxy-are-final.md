# Some passing failures of S3 ended a backup

The tester of the operator's tools found it by reading.

## How it showed

The statuses 507 and 520 to 524 ended the command at once if they had an error code, and after 15 s otherwise.

## Cause

`S3Retries` did not list them.

## Fix

It does.

## Cost

A store that stays full ends the command only after five minutes. Each failure is printed meanwhile.

## Test

`S3FailuresTest.theStoreRefusesForAWhile_theFileIsWrittenAfterwards`.
