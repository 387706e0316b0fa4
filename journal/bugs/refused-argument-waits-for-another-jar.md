# An argument that its own constructor refused stopped its channel for a day

It was found by a tester who tried to break [the wait for a jar that fits](added-member-drops-messages.md), which had caused it.

## How it showed

A record's constructor refuses an offer that has expired. One was valid when it was sent, and had expired when it arrived. Later messages to that receiver were not applied (`checks/defects/refused-argument-waits-for-another-jar.js`).

## Cause

Any exception while the arguments were read was taken for a sign of another jar.

## Fix

A message now waits only if its arguments do not fit their types. What a value's own code throws is the receiver's failure, as it was before. So a new jar whose constructor refuses an absent member fails the old messages.

## Tests

`ChangedJarMessagesTest.argumentsOwnConstructorRefusesIt…` fails without the fix, and the script exits with 0.
