# Three retried keys stopped all loads of a tenancy

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/retried-keys-stop-all-loads.js`, three objects that once gave large results each get a malformed call under a key, and later a sound one under the same key.
Those calls never ended, and no other object of that tenancy could load its state until the host restarted.

## Cause

The lookup of a key takes room for the object's largest result. It gave that back early only if it found no record. A record that leaves the key free kept the room until the
reply, while the turn waited for room to load its state from the same budget.

## Fix

The room is given back as soon as the lookup is over, unless it has brought the call's answer. A call that has its answer needs no load.

## Cost

None.

## Tests

`KeyLookupRoomTest`, which fails without the fix. The script and its control exit with 0.
