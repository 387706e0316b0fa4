# Only chance found a move without its mark

Found by a run of the whole suite.

## How it showed

`PlantedBugTest` failed: none of 200 seeds of `DeployStorm` showed the planted bug `MOVE_WITHOUT_MARK`. Seed 2 had shown it before.

## Cause

The bug does harm only if an object moves to a region that has not heard of a deploy in any other way. Random faults seldom bring that about. Fixes to failovers and deploys had changed the schedules, and which of them did so was not found out.

## Fix

`MoveAheadOfADeploy` keeps that news from one region, and moves an object there. Every seed must then show the bug, and must run the new code without it.

## Cost

None. The storm itself, its seeds and its two other planted bugs are unchanged.

## Tests

`PlantedBugTest.aMoveIsAheadOfADeploy…`.
