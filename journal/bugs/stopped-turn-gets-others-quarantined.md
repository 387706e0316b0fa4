# A stopped turn never gave back what it had borrowed

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/stopped-turn-gets-others-quarantined.js`, a turn was stopped inside a `try` with a permit from a static pool. Its
`close()` never ran. Other objects then waited for the permit, earned strikes, and were quarantined.

## Cause

Once a turn had been told to stop, the check at the entry of every method threw. So a `finally` block could call nothing.

## Fix

- After the interrupt, and again after the first check has thrown, a turn has 200 ms or 10,000 checks to unwind (`Unwinding`). The first
  throw waits for a loop if it can, so that it does not land at the entry of `close()`.
- If a turn outlasts that, or is abandoned, the host loads the jars afresh, at most once a minute (`CodeRepair`). The old classes' threads
  are stopped only 31 minutes later, so that running effects are not disturbed.

Reloading after every stop would have been simpler. But any caller of a slow method could then empty the static caches of every type at will.

## Cost

A turn that resists may run for 400 ms longer. After such a reload all instances are constructed again, and up to 31 sets of old
classes may be alive. Damage within a minute of the last reload waits for the next.

## Tests

`AftermathTest.stoppedTurn_givesBackWhatItBorrowed`, which fails without the fix, its other cases, and `CodeRepairTest`. The script passes.
