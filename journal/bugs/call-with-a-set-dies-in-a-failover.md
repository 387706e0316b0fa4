# A call that passed a set got `key_reused` after a failover

It was found by a tester of objects.

## How it showed

A turn passed a constant `Set.of(…)` in a call, and its owner was killed while it waited. The alarm then got `key_reused` in every attempt, the message came back although its call had been applied,
and the client's retry got a final 500 (`checks/defects/call-with-a-set-dies-in-a-failover.js`).

## Cause

Each JVM lists such a set in another order, and so does a `HashSet` of enums. A set travels as a JSON array, and the callee's fingerprint of a call counts the order of an array.

## Fix

Only the caller knows which arrays were sets. It works out a second fingerprint, in which their order does not count, at any depth (`MarkedSets`, `Fingerprints`). The callee stores both, and takes a call for a repeat if either matches.
The arguments themselves are sent as before. Had they been sorted, a retry across an upgrade would no longer have matched the record of its first call.

## Cost

The arguments of a call are encoded twice, and hashed by the caller too. A call and its key record grow by about 10 bytes. The first call and its repeat must both be between hosts of this version.

A list that the code makes from such a set is still another list on the next host, and its call gets `key_reused`. Nothing can tell it from a list whose order matters.

## Tests

`RepeatedInputsTest.nextOwnerListsASetInAnotherOrder…` fails without the fix for each of six kinds of turn. Two more tests show that a list's order still counts, and that the record of an older host's call still matches. The script exits with 0.

A second tester passed sets in 1,815 turns of clients, alarms and messages while nodes were killed and paused and objects moved. Each call was applied once.
