# One odd letter stops dead-letters

It was found by the testers of the operator's tools and of calls.

## How it showed

A payload with `1e99999999999`, or one nested 499 deep, ended `dead-letters list` and `resend --all` with a stack trace.

## Cause

The command parsed whole pages under Jackson's default limits.

## Fix

`LetterPages` passes payloads on as text.

## Cost

None.

## Test

`LetterPagesTest`.
