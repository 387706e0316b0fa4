# A backup into the archive hides the history

A tester found it.

## How it showed

After `backup` into the archive's place, `export` and `restore --verify-only` read that backup, and passed over the archive.

## Cause

Each command preferred a manifest, and `backup` looked for nothing else.

## Fix

`backup` refuses an archive's place. `MomentOptions.meansArchiveIn` decides for `restore` and `export`, and refuses to choose in a place that has both. `--at backup` names the backup there.

## Cost

Reading a backup lists its place, if that is allowed.

## Test

`RepeatedCommandsTest`.
