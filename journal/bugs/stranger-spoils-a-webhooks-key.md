# Stranger spoils a webhooks key

It was found by the tester of the edge.

## How it showed

An unsigned request blocked a signed delivery's key, or fetched its response.

## Cause

All strangers shared one set of keys, every answer used a key up, and a repeat never met the handler.

## Fix

Strangers' keys belong to a path. A request that changes nothing leaves a record that answers only exact copies (`StrangersKeys`). Recording nothing would have let a late copy succeed after a rejection. The handler judges a repeat with other headers, in a turn that is rolled back (`SenderCheck`).

## Cost

It holds from format 4 on. Such a repeat costs a run.

## Test

`PublicPathsTest`.
