# An idle table kept its damage to itself

A tester found it by reading.

## How it showed

A lookup that met a damaged block got no answer. The replica went on leading, and was mended only once something was written to its group.

## Cause

Such reads run on other threads, and only a commit looked at their failures.

## Fix

Each tick of the replica looks too, which costs the read of one field.

## Tests

`DamageTest.readOnAnotherThreadMeetsDamage_…`.
