# Large SQL turns got their objects quarantined on a small heap

## How it showed

A host with a heap of 256 MiB ran 1, 2, 4 and 8 turns at once, three times each. Each turn inserted 13.5 MB, which is within the limits. Two at once were enough for one to fail with "its code would not stop", which quarantines an object at once.

## Cause

Such a turn allocates 28 MiB: its pages, and then their rows. The watchdog suspects a turn that has taken a sixteenth of a heap that is three quarters full, which here is 16 MiB.
It told the turn to stop, but the loop that turns pages into rows had no stop check. After 4 MiB more, the turn passed for a hoarder that cannot be stopped.

## Fix

That loop has a stop check, and so has each MiB of pages that SQLite writes. The database also tells the turn's thread how much it has taken (`TurnThread.excuse`).
If the rest of what the turn has allocated is under a sixteenth of the heap, it is stopped without a strike. A turn with fewer than 256 pages reports nothing.

We did not let such turns run on instead, since eight of them would take 224 of the 256 MiB.

| One run of 45 turns each, on three busy cores | Saved | Would not stop | Stopped with a strike | Stopped without one |
|---|---|---|---|---|
| Before | 19 | 22 | 4 | 0 |
| After | 13 | 0 | 0 | 32 |

## What is open

The turns still fail, and more of them did in that one run. Letting them wait for memory would need a budget that is taken before a turn's size is known.

## Tests

Two cases of `LargeSqlTurnTest` fail without the fix. The third demands that a turn which also hoards still earns its strike.
