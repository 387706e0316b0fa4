# The host's own copies got an object quarantined

The tester of the clients and connectors found it.

## How it showed

Twelve TypeScript objects each read a map of 15 MB on heaps of 512 MiB, and all were quarantined. So were seven of eight whose HTTP handlers answered with 15 MB, and one or two of eight in Java.

## Cause

The host copies what passes to or from a script several times, and the watchdog took that for the turn's hoarding. It excused only writes and the JSON results of Java. Nothing bounded the sum of those copies either.

## Fix

A script's read or result of over 1 MiB first takes room in `NodeBudget`, and its call waits if there is none. What the host then allocates for it is not charged to the turn.
A large frame is built in pieces, and a response's body is decoded without two copies of its text. A Java handler's response counts as output.

## Cost

A turn that finds no room runs twice. If it was its result that found none, its Node process is replaced.

## What is open

A Java handler makes its response, and the API copies it twice, before the host knows the size. With `--java`, one run on busy cores quarantined nobody, but four turns were still stopped for using too much memory.

## Tests

`ScriptOutcomesTest` and `ExcusedCopiesTest`. In `checks/defects/typescript`, `large-read-quarantines-a-typescript-object` and `large-download-quarantines-its-object`.
