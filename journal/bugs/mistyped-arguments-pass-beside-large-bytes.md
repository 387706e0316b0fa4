# Mistyped arguments passed beside large bytes

The tester of the clients and connectors found it.

## How it showed

Beside over 760 KiB of bytes, a write took an object for a `String` and a string for a `long`.

## Cause

Those arguments go into a query, which a host reads by the parameters' types. It could not know that our clients name every string, since curl and older clients do not.

## Fix

The clients name the body too in `Tenure-Strings`, which says that the list is complete. `ExactQuery` then turns the query into JSON, for Java and TypeScript alike.

A header of its own would have needed a new field between the nodes. Converting at the edge would have changed the fingerprint of a call that is retried across an upgrade.

## Cost

The arguments are copied once more, and the body takes one more of the header's 32 names. An older host reads as it did. A read is still read by its parameters' types.

## Tests

`ArgumentFormsTest`, `WholeRequestsTest` and `bytes.test.js`.
