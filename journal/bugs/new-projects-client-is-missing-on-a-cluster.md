# A new project's client was missing on a cluster

The tester who played a new user found it.

## How it showed

An effect that used `TenureClient` passed its test, and failed on a cluster with `NoClassDefFoundError`.

## Cause

The template gave the client the scope `provided`, and no host provides it.

## Fix

Its scope is `test`, so such an effect does not compile until its author packs the client.

## Cost

None.

## Tests

`user/new-projects-client-is-missing-on-a-cluster` in checks/defects.
