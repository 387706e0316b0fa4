# An alarm that stumbled over a null balance or an empty list failed for ever

It was found by a tester who tried to break [the stricter rehearsals](invented-null-pays-beside-the-fallback.md), which had caused it.

## How it showed

One alarm read a balance after a payment, and another took the first of a list that a call had returned. After a callee's short trouble, both failed in every attempt (`checks/defects/alarm-that-stumbles-in-rehearsals-never-ends.js`).
The script's third alarm had [another cause](alarm-that-reports-a-timeout-cannot-give-up.md).

## Cause

The calls that follow a read of a changed object have to show in the run with zeros too, and that run gave null for a `BigDecimal` or an optional. No run ever gave a container an element.

## Fix

The last run now gives containers one element (`Guess.FILLED`). That mends the second alarm.

## What is open

The first still fails, and so does one that reads an optional from an object which it has just changed (`alarm-that-checks-its-results-never-ends.js`). Both scripts are expected to fail.

Two fixes ended them, and were undone because a tester showed that each charged a card beside its fallback. One repeated the run with a record of zeros if it had met a null (`read-of-a-changed-card-pays-beside-the-fallback.js`).
The other gave zero for a `BigDecimal`, and an empty optional (`invented-zero-pays-beside-the-fallback.js`). To give those only to reads would narrow that risk, and not remove it.

In general, code can throw on any value that is invented. The host cannot know what it would do after the real result without making the call, so such a turn [keeps failing](alarm-that-uses-a-result-never-goes-on.md#what-cannot-be-fixed).

## Tests

The case "takes the first receipt" of `FurtherAttemptsTest.freshInputsAddACall…` fails without the fix. `freshReadAddsACallWhoseCalleesBalanceIsRead…` is expected to fail.
