# Stopping edge drops calls that it took

It was found by the tester who checked the record of requests.

## How it showed

A stopping edge left a call unanswered, and broke its socket.

## Cause

Its limit is shorter than a call's.

## Fix

300 ms before the limit it answers all open calls with a retryable error.

## Cost

Calls have 300 ms less to finish in a stop.

## Test

`EveryRequestEndsTest`.
