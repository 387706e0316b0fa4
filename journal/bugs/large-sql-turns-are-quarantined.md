# Large SQL turns get their objects quarantined on a small heap

## How it showed

A host with a heap of 256 MiB ran 1, 2, 4 and 8 turns at once, three times each. Each turn inserted 13.5 MB, which is within the limits. Two at once were enough for one to fail with "its code would not stop", which quarantines an object at once.

## Cause

Such a turn allocates 28 MiB: its pages, and then their rows. The watchdog suspects a turn that has taken a sixteenth of a heap that is three quarters full, which here is 16 MiB.
It tells the turn to stop, but the loop that turns pages into rows has no stop check. After 4 MiB more, the turn passes for a hoarder that cannot be stopped.

## What was tried

In `a01e8f4e` that loop had a stop check, and so had each MiB of pages that SQLite writes. The database also told the watchdog how much it had taken.
If the rest of what the turn had allocated was under a sixteenth of the heap, it was stopped without a strike. That commit has a deterministic test, `LargeSqlTurnTest`.

We did not let such turns run on instead, since eight of them would take 224 of the 256 MiB.

| One run of 45 turns each, on three busy cores | Saved | Would not stop | Stopped with a strike | Stopped without one |
|---|---|---|---|---|
| As it is | 19 | 22 | 4 | 0 |
| With that change | 13 | 0 | 0 | 32 |

It was taken out again. No object was quarantined, but the turns still failed, and it added an exception to the rule of blame that nobody had tried to break.

## Fix

[The node's budget](large-turns-end-a-small-node.md) came later, but it saw a turn's pages only when they became rows, at the turn's end.
Now each page takes room as SQLite writes it, and counts as output for the watchdog. A turn that finds no room is thrown away, and its call waits.

## Cost

Such a turn runs twice.

## Tests

`LargeTurnsTest`, and `checks/defects/storage/large-turns-end-a-small-node.js --sql`.
