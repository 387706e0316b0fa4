# Two numeric subjects are one caller

It was found by the tester of the edge.

## How it showed

Two subjects above 2^63 shared keys and results.

## Cause

The JWT library rounds numbers.

## Fix

The subject and the claims come from the signed payload. A subject that is a number beyond 64 bits [is refused](upgrade-renames-a-numeric-subject.md).

## Cost

A subject that is a fraction is refused.

## Test

`LargeClaimsTest`.
