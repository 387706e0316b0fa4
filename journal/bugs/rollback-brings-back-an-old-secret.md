# Rollback brings back an old secret

It was found by the tester of the operator's tools.

## How it showed

After a secret in `--config-file` was replaced, a rollback or a repeated deploy ran with the former one.

## Cause

Code that was loaded already kept the configuration of its loading.

## Fix

Every deploy reads the configuration, and loads the code afresh if that has changed. The first draft read the jars of `--app` from disk again, and had to refuse the rollback if a build had overwritten them. `Application.copyFor` uses the jars that are open.

## Cost

After a change of configuration, a step of a rollout restarts the objects of both versions.

## Test

`CodeFollowerTest`.
