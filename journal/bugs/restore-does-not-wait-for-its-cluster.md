# `restore` did not wait for a cluster that was starting

## How it showed

A tester of the operator's tools pasted the first block of `docs/backup.md` whole. It starts a cluster in the background, and `restore` then failed at once because no node answered.

## Cause

The command tried each address once, so as to report a wrong one early. But a restore always goes into a new cluster, which may not have started yet.

## Fix

`restore` says at once why it has no answer, and keeps trying for as long as `--patience` allows.

## Cost

With a wrong address the command exits after 45 s, and no longer at once.

## Tests

`StartingClusterTest`.
