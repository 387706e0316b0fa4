# Busy cores starved the merges, and a shard stopped

A tester found it.

## How it showed

Objects kept two followers' cores busy while a shard took many small rows. After two minutes their tables had 64 runs, and that shard took no write for over a minute.

## Cause

The merging threads had a niceness of 19, which is about 1% of a busy core. Writes wait for them once a table has too many runs.

## Fix

They keep their share, and stay in the batch class, so they still interrupt no call.

## Cost

On full cores a merge now competes with calls. That was not measured at `peak`.

## Tests

`BackgroundThreadsTest`, and `checks/defects/core/busy-objects-starve-merges-and-stop-a-shard.js`.
