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

## Java handlers

With `--java`, four turns were still stopped, because the body was copied twice before the host knew its size. The host's copies of a response are now excused from their start, and `WebResponse.text` and `json` no longer clone the array that they have just made.
The script then had 143 answers, and no 500. `WebBindingTest` measures the charge.

## What is open

A handler's own array, and the copy that `WebResponse.bytes` makes, count until it returns. In a crowded heap of under 512 MiB, that alone can get a handler of 15 MB stopped. This is from reading.

## Tests

`ScriptOutcomesTest` and `ExcusedCopiesTest`. In `checks/defects/typescript`, `large-read-quarantines-a-typescript-object` and `large-download-quarantines-its-object`.
