# Webhook saves a body that does not fit

It was found by the tester of the edge.

## How it showed

A missing number was saved as 0, and two ids as one.

## Cause

`WebRequest` read bodies as stored values, and decoded text leniently.

## Fix

It follows the rules for arguments, but for unknown members. Text, escapes and headers must be UTF-8.

## Cost

A member that may be absent must be an `Optional`.

## Test

`PublicPathsTest`.
