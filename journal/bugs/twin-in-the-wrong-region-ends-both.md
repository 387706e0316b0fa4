# A twin in the wrong region ended both processes

Found by the tester of the operator's tools.

## How it showed

A node was paused, and a process was started under its id in another region. That one ended, as it should. The paused one ended too when it woke.

## Cause

The region was checked only once the link was up. By then the peers had recorded the running process as replaced.

## Fix

A peer checks the hello of a process that has no map against its own map, before that process can claim the id. It dismisses it with the reason. `Dismissal` has a new field for that, which 0.3.0 ignores.

## Cost

None.

## Tests

`SecondAddressTest`, and `upgrade/twin-in-the-wrong-region-ends-both`.
