# A secret behind slashes was itself a secret

The tester of the clients and connectors found it.

## How it showed

By reading. `//SECRET`, `--SECRET` and a row of dashes could each sign tokens, or serve as an admin token.

## Cause

A secret in base64 may start with slashes or dashes, so such a line counted as one.

## Fix

A line without a letter or a digit is a comment. One that may be either is no secret, and makes its file malformed, so `status` names its number.

## Cost

One in 4,096 random secrets in base64 starts so. It has to be replaced before the upgrade, or the node does not start.

## Tests

`WithdrawalTest`.
