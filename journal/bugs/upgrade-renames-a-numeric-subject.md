# An upgrade renamed a numeric subject

The tester of the upgrade found it, in the first fix of [numeric subjects](two-numeric-subjects-are-one-caller.md). No release has it.

## How it showed

A token's `sub` was a number beyond 64 bits, and a retry across the upgrade applied twice.

## Cause

Older edges round that number, and keys follow from the subject.

## Fix

Such a token is refused. Older edges took all such neighbours for one caller, so its keys and data cannot be carried over.

## Cost

Its issuer must send the subject as a string, as RFC 7519 demands.

## Tests

`LargeClaimsTest`.
