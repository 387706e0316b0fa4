# A planted bug was caught by only one seed in two hundred

It showed when [a fix](dropped-call-runs-later.md) changed what simulated hosts do after a wall clock has jumped.

## How it showed

`PlantedBugTest` no longer caught `SHARE_NOT_EXCLUSIVE`, although nothing about shares had changed.

## Cause

That bug shows only if a rival's claim commits between an heir's early answer and its turn. The random simulation brought that about in the 179th of its 200 seeds, so any change in the order of messages could fail the test by chance.

## Fix

`ShareRace` plays that race on purpose, in the same simulated cluster and under the same check of leases. It catches the bug in 88 of 200 seeds. A new case shows that it passes without the bug.
`SimulationTest` still runs its seeds with shares, and demands that claims are inherited and shares contested.

That left no test to show that random faults find the bug too. So the simulation has a further kind of seed, in which two hosts are asked for all objects every few seconds. It caught the bug in 10 of 500 seeds.
`PlantedBugTest` tries up to 1,500 of them, and stops at the first that does. `SimulationTest` runs 300 without the bug.

## Cost

Those seeds add about a minute of one core to the tests.

## Tests

`PlantedBugTest.withSharesThatExcludeNobody_…` and `withNoBug_…`.
