# An alarm that stumbled over a null balance or an empty list failed for ever

It was found by a tester who tried to break [the stricter rehearsals](invented-null-pays-beside-the-fallback.md), which had caused it.

## How it showed

One alarm read a balance after a payment, and another took the first of a list that a call had returned. After a callee's short trouble, both failed in every attempt (`checks/defects/alarm-that-stumbles-in-rehearsals-never-ends.js`).
The script's third alarm had [another cause](alarm-that-reports-a-timeout-cannot-give-up.md).

## Cause

The calls that follow a read of a changed object have to show in the run with zeros too, and that run gave null for a `BigDecimal` or an optional. No run ever gave a container an element.

## Fix

That run now gives zero for a `BigDecimal` or a `BigInteger`, as for any other number, and an empty optional. The last run gives containers one element (`Guess`).
Records of zeros were tried too, and [let a second charge through](fresh-read-pays-beside-the-fallback.md#fix). So a record that is read from a changed object is still null in that run.

## What cannot be fixed

Code can throw on any value that is invented, as when it demands a certain word, or uses such a record. The host cannot know what it would do after the real result without making the call, and that may be the second of two charges.
So such a turn [keeps failing](alarm-that-uses-a-result-never-goes-on.md#what-cannot-be-fixed).

## Tests

The cases "reads each balance" and "takes the first receipt" of `FurtherAttemptsTest.freshInputsAddACall…` fail without the fix, and the script exits with 0.
The case "pays cy unless ann's statement has enough" of `fallbackWasPaid…` shows that a fallback is still recognised.
