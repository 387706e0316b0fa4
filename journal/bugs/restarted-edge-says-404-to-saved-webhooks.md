# Restarted edge says 404 to saved webhooks

It was found by the tester who checked the record of requests.

## How it showed

An edge that had just started gave final refusals to `/v1/http` and `Tenure-Body`.

## Cause

It took its empty map for that of an old cluster.

## Fix

Both get a retryable 503 until the format allows them.

## Cost

None.

## Test

`PublicPathsTest`.
