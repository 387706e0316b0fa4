# A refused message with awkward arguments never came back, and blocked all later ones

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A client passed a document nested 499 deep, which its object sent on. The receiver refused it. `onUndelivered` was never run, and no later message reached that receiver (`checks/defects/refused-message-never-comes-back.js`).
The same held for duplicate members, very long names and very long numbers, and for deep results of effects.

## Cause

The hook's arguments wrapped the message in two more levels, and were read under the limits that are meant for clients. They failed to bind at every attempt.

## Fix

The hook's turn builds its argument from the stored parts ([the other half](rejection-of-a-message-ends-every-host.md)), with `AcceptedJson`, which has no limits on depth or length and allows duplicates.
What even that could not read, namely malformed text from an object's own serializer, now fails the turn that sends it, or the run of the effect that returns it.

## Cost

A message's arguments and an effect's result are scanned once more when they are made.

## Tests

`AwkwardReportsTest`, of which 8 of 12 cases fail on d105f5d5. The script and its control exit with 0.
