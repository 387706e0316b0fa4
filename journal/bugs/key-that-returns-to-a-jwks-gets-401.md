# A key that returned to a key set got 401

Found by the tester of the operator's tools.

## How it showed

A provider went from one key to another and back. The first key's tokens got a final 401 for up to 2 s.

## Cause

The keys of the set before counted as withdrawn, however long ago that was.

## Fix

They do so for 4 s. Later they are looked for like any unknown key. As with those, a key that a fetch has not found gets 401 for the next 30 s, or until a fetch does find it.

## Cost

A withdrawn key's tokens may get 503 until the provider has answered.

## Tests

`ProvidersTest`, and the script of this name.
