# New host ignores the first rollout

It was found by the tester of the operator's tools.

## How it showed

At 10%, a host without `--app` ran the new version for all of its names. They went back to the old one when it stopped.

## Cause

The base was the jars of `--app`, which had no types on that host. So every type looked like one that only the candidate has.

## Fix

The deployment names the base's types, and a host that lacks them does not take it up. Such a host no longer blocks the rollback.

## Cost

That host serves nothing until a jar is deployed to all names. A rollout that 0.3.0 has begun names no types until its next step.

## Test

`CodeFollowerTest`.
