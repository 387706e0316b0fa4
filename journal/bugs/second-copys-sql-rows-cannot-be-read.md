# A second copy's SQL rows could not be read

The authors had admitted it among the open bugs.

## How it showed

A second copy that 0.3.0 made may hold confirmed writes. An operator could read its cells, maps and logs in order to repeat them, but not its database. The copy then had to stay for good, or go with those rows.

## Cause

A query needs a host that runs the object, and no host may run that copy.

## Fix

`state?copy=4&database=all` puts the copy's pages together as an export does, and gives an ordinary SQLite file (`SecondCopysDatabase`). A larger file than 16 MiB comes in parts, so that a node needs no more memory than that, and no temporary file.

## Tests

`SecondCopiesTest.theCopyHasADatabase_…` reads a file of two parts in the simulation. No test makes such a copy on real nodes.
