# The check, the latest moment and a restore disagreed

A tester found it in 0.4.0.

## How it showed

When all nodes were lost within 2 s of a new base, `restore --at latest` failed for good. `--verify-only` listed moments that a jurisdiction had made unrestorable.

## Cause

Three classes each worked out what could be restored. One counted a base that its log had not reached, the others took the stretch before it for a hole, and the check read no marks of purges.

## Fix

All ask `Timeline`, for which only a later file of the log shows a hole. The latest moment is the latest that every shard has. The check passes each file through the same `Sieve` as a restore.

## Cost

None that was measured.

## Test

`RestorableMomentsTest`, and the scripts `base-ahead-of-its-log-fails-the-latest-restore` and `check-lists-moments-that-cannot-be-restored`.
