# Commands sent a comment as their token

The second tester of clients and connectors found it.

## How it showed

`status --admin-token-file` sent `#` if the file began with a comment, though nodes accept that file.

## Cause

Commands took the file's first word.

## Fix

They read it with `SecretFiles`, as nodes do, and say so if it has no token.

## Cost

None.

## Tests

`WithdrawalTest.aCommentWasPasted_neitherANodeNorACommandTakesItForASecret`.
