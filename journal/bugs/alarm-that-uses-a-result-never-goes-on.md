# An alarm that used a `BigDecimal`, an enum or an `Optional` never saw that it could go on

It was found by a tester who tried to break [the stricter rule for fresh inputs](alarm-that-throws-books-in-every-attempt.md), which had caused it.

## How it showed

An alarm summed up the payments of the accounts that were ready, and threw if one was not. When the first became ready it was never paid (`checks/defects/alarm-that-uses-a-result-never-goes-on.js`). It takes no fault.

## Cause

The rehearsal was given null for such results, and died of that before it got to the applied call.

## Fix

The second rehearsal now gets a value for the usual types of results: numbers, times, ids, `Json`, enums, optionals, arrays, variants, and classes with a constructor without parameters (`InventedResults`).
The same tester showed that this is not enough for a call by name, or for a map that must have some key. So a third run is given what another object has really returned from the same method (`PastAnswers`).

## What cannot be fixed

Code can throw on any value that is invented. If the host sent the call then, a turn that chooses its callee by the clock would call a further object in every attempt. So such a turn keeps failing. It should set its alarm again and return.

## Tests

The cases "sums up" and "calls by name" of `FurtherAttemptsTest.freshInputsAddACall…` fail without the fix, and the script exits with 0.
