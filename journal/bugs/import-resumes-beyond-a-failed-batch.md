# An import goes on from its first unfinished line

A tester found this by killing the node at `--url` during an import.

## How it showed

The command named a `--from-line` beyond a batch that had failed. The resumed import exited with 0, and lacked 224 of 30,000 objects. If no further batch was under way, the command crashed with a `NoSuchElementException` instead.

An export whose `objects.jsonl` was cut at the end of a line was also imported without a word.

## Cause

After a batch had failed, a `finally` started the last batch. That took the results of later batches, and each moved the line to go on from. Nothing read the count in `export.json`.

## Fix

`Importer` keeps the first line of each unfinished batch, and a failure ends the sending. A folder's import fails if it has fewer objects than the export counted. Whoever has removed lines on purpose must now give the file.

## Tests

`ImporterTest`, and `ChangesTest.anExportIsCutAtTheEndOfALine_itsImportFails`.
