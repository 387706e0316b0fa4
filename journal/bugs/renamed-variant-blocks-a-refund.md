# After a variant was renamed, `onUndelivered` could not read a waiting message

## How it showed

A tester who tried to break [an earlier fix](argument-of-another-variant-is-accepted.md) renamed a variant while 60 payments waited. The receiver rejected them, `Undelivered.argument` threw at each retry, and none was refunded.

## Cause

`Json.as` checked `"@type"` as it would a caller's argument, although a `Json` may have been saved by an earlier jar.

## Fix

Every `Json` is read as `SavedJson`, so `WholeReading` has only one way of reading. The name of another variant is still refused.

## Cost

`Json.as` takes an unknown `"@type"` and padded or empty text again, as it did in d105f5d5.

## Tests

`UnconvertedArgumentsTest`, and `checks/defects/renamed-variant-blocks-a-refund.js`.
