# A comment behind a no-break space signed tokens

The second tester of clients and connectors found it.

## How it showed

A comment in a file of secrets was indented with a no-break space, and counted as a secret.

## Cause

`String.strip` leaves such spaces, and marks that cannot be seen.

## Fix

A line is judged in its compatibility form (NFKC), without format characters. A secret's own bytes stay as they are.

## Cost

None.

## Tests

`WithdrawalTest.aCommentWasPasted_neitherANodeNorACommandTakesItForASecret`.
