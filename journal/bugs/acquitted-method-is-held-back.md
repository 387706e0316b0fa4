# An acquitted method is held back

Found by the tester of the holds.

## How it shows

Two `kill -9` each land within half a second of a method's first run on a host. The method is held back for a minute, although it finished 21 times between them.

## Cause

From reading: `Holds.acquit` is not saved, so a restart of the heir brings the doubt back. And a frozen host that is killed after the failover reports its death with the age 0, after the runs that should acquit.

A restarted host also read its own will with the age 0.

## Fix

- A host saves an acquittal at its next look, within 100 ms.
- A death dates from when its host last ran, or noted its cause. A host remembers when code last ran harmlessly (`HarmlessRuns`), and strikes it from an earlier death that it hears of late.
- A host that is told of a doubt which it has dropped passes the acquittal on again.

## Cost

Each host has a table of 512 KiB more, and each run writes to it once.

## What is left

The table has 65,536 slots, so a very busy heir may have forgotten a run by the time that late news comes. So has one that restarted in between. The next run acquits the method.
An heir that is killed within 100 ms of the acquittal takes that with it.

## Tests

`HoldsTest`, `RunningCodeTest`, and the script of this name, also with `--frozen`. Only the script restarts a host.
