# An acquitted method is held back

Found by the tester of the holds. It is open, and no fix has been tried.

## How it shows

Two `kill -9` each land within half a second of a method's first run on a host. The method is held back for a minute, although it finished 21 times between them.

## Cause

From reading: `Holds.acquit` is not saved, so a restart of the heir brings the doubt back. And a frozen host that is killed after the failover reports its death with the age 0, after the runs that should acquit.

## Tests

The script of this name. `HoldsTest` has an expected failure for the late news.
