# Restored copy repeats payments

The manual admitted it, and the reader of the documents listed it.

## How it showed

A restore without `--hold` beside the live cluster started the backup's effects and rang its alarms.

## Cause

The command took every restore for a replacement unless it was told otherwise.

## Fix

A restore now holds alarms and effects unless it is given `--replace`.

| Option | Why not, or why |
|---|---|
| Refuse a restore that has neither flag | A script that recovers a lost cluster would leave it down |
| Guess from the old nodes' silence, or from addresses that are used again | A copy in another network cannot reach the live cluster, and may have the same addresses |
| Hold messages too | We built this first. An order whose message was on its way then stays half done, although a message reaches nothing outside the cluster |
| **Hold alarms and effects** | Chosen. Effects are the way to the outside, and alarms begin new work by the clock |

Of two commands at once, the one with `--hold` now fails if the other has let work run.

## Cost

A script that replaces a cluster needs `--replace`. A message's turn that calls a service itself, in place of starting an effect, runs in a copy unless that has `--hold`.

## Test

`RepairTest`.
