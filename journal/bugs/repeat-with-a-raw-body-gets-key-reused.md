# Repeat with a raw body gets key reused

It was found by the tester of the edge.

## How it showed

A call that came as JSON and was repeated with `Tenure-Body` got `key_reused`.

## Cause

The fingerprint took the query's values for strings.

## Fix

`Fingerprints.asJson` reads them by their parameters' types.

## Cost

A second fingerprint in the records of such calls, from format 4 on.

## Test

`ArgumentFormsTest`.
