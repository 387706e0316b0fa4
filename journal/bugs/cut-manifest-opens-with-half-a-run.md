# A MANIFEST that was cut short opened with half a run

A tester saw it outside a cluster, among random cuts of a table's files.

## How it showed

The table opened without complaint. It had the keys' results of a sorted run, and lacked the run's other rows. Applying reads some results, so that replica could come to differ from its peers.

## Cause

RocksDB takes a run in one family at a time, and takes a MANIFEST that ends early for a torn one. The run's folder, from which a start would finish it, was gone by then.

## Fix

Before a run's folder goes, an empty file `run-reached-INDEX` notes how far the table has come. A table that opens behind its note is damaged, and is built again from the checkpoint and the log.
A row in the results' family would have done without a file, but earlier releases would never drop a family that holds one. They delete the note with the remains of other runs.

## Cost

Each run needs one more sync of the table's folder. A table whose MANIFEST was cut exactly between two runs is whole, but is built again too.

## Tests

`SortedRunTest.theManifestIsCutAnywhereInTwoRuns_…`.
