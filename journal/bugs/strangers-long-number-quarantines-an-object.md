# Strangers long number quarantines an object

It was found by the tester of the edge.

## How it showed

A number of a million digits in a body quarantined its object.

## Cause

`WebRequest.json` had no limit on numbers, and converting one takes quadratic time.

## Fix

It has the limits of arguments.

## Cost

None.

## Test

`PublicPathsTest`.
