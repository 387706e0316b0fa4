# A restore of a type resets unchanged objects

A tester found it.

## How it showed

`restore --type` set back a Yjs room that had only been opened, and its editors were closed for good.

## Cause

It compared sequence numbers, which also rise when a commit stores only the result of a key.

## Fix

Where the numbers differ, `Present` compares the digests of both states, and the numbers of their events.

A Yjs room erases deleted text some seconds after it has gone quiet, which changes its rows. A restore to a moment within those seconds still set it back. Every edit has an event, so a document's rows are now left out of the digests if the object has had no event and no restore since.

## What is left

A database that has only been swept since the moment, as for FTS5's deleted words, counts as changed. It is set back to the same rows.

## Cost

It reads both states of each object that has had a commit.

## Test

`RepeatedCommandsTest`.
