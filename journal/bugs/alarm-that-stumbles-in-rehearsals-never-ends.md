# An alarm that stumbles over a null balance or an empty list fails for ever

It was found by a tester who tried to break [the stricter rehearsals](invented-null-pays-beside-the-fallback.md), which had caused it.

## How it showed

One alarm read a balance after a payment, and another took the first of a list that a call had returned. After a callee's short trouble, both failed in every attempt (`checks/defects/alarm-that-stumbles-in-rehearsals-never-ends.js`).
The script's third alarm had [another cause](alarm-that-reports-a-timeout-cannot-give-up.md).

## Cause

The calls that follow a read of a changed object have to show in the run with zeros too, and that run gives null for a `BigDecimal` or an optional. No run gives a container an element.

## What was tried

Three fixes ended such alarms. Each was undone, because a tester showed that it charged a card beside its fallback:

- To repeat the run with a record of zeros if it had met a null (`read-of-a-changed-card-pays-beside-the-fallback.js`).
- To give zero for a `BigDecimal`, and an empty optional (`invented-zero-pays-beside-the-fallback.js`).
- To give containers one element in the last run (`filled-container-pays-beside-the-fallback.js`).

A better guess lets more turns get past a result, and among them are those that take it for a failure and fall back. A second charge is worse than an alarm that keeps failing.

## What is open

Both alarms still fail, and so does one that reads an optional from an object which it has just changed (`alarm-that-checks-its-results-never-ends.js`). d105f5d5 finished them.
The host cannot know what a turn would do after the real result without making the call, so such a turn [keeps failing](alarm-that-uses-a-result-never-goes-on.md#what-cannot-be-fixed).

## Tests

Both scripts, and `FurtherAttemptsTest.alarmStumblesOverEveryInventedResult…`, are expected to fail. The three scripts of second charges exit with 0.
