# Rollback takes the old code's provider away

It was found by the tester of the operator's tools.

## How it showed

55 s after a rollout was rolled back, every call that needed the application's security provider got 500.

## Cause

A loader removed all older loaders' providers as soon as it looked at the JDK's list. The older version went on running, and its static block did not run again.

## Fix

Woven code reaches the list through `SharedProviders`, which keeps each loader's providers and lists the newest of each name. Only putting back what a loader had displaced would have missed a base that registers after the candidate, and a candidate that merely reads the list.

## Cost

While two versions run, the JDK's own look-ups use the newer one's provider for both. An MBean that a candidate has displaced is still not registered again, since the MBean server does not hand it out.

## Test

`LibrariesTest`.
