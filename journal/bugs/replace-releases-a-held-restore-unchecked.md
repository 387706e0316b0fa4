# `restore --replace` released a held restore without its check

The tester of the storage fixes found it by reading the code, and a test then showed it.

## How it showed

A backup by 0.3.0 has [unfinished independent calls](restore-charges-twice-with-random-id.md), so `--replace` is refused. After a restore without that option, the same `--replace` let the work run, and named no object.

## Cause

The check ran only before a cluster was filled.

## Fix

It also runs before `--replace` ends a hold. Only `--release` lets such work run.

## Cost

Such a repeat reads a backup by 0.3.0 once more.

## Test

`HeldRestoreTest`.
