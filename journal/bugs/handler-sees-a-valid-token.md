# Handler sees a valid token

It was found by the tester of the edge.

## How it showed

A handler saw a good token that came with a foreign `Referer`.

## Cause

The page was refused before the token was checked.

## Fix

The token is checked first, and any that claims access to objects is withheld.

## Cost

None.

## Test

`PublicPathsTest`.
