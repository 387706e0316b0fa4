# Write with large bytes loses its null arguments

It was found by the tester of the clients and the tester of TypeScript.

## How it showed

A null beside large bytes arrived as absent.

## Cause

Those arguments go into a query, which cannot say null.

## Fix

Both clients name nulls in `Tenure-Nulls`, in reads too, and name every string beside a raw body.

## Cost

An edge of 0.3.0 ignores that header.

## Test

`ArgumentFormsTest`, `WholeRequestsTest` and `bytes.test.js`.
