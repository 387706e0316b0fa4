# A restore of a type resets unchanged objects

A tester found it.

## How it showed

`restore --type` set back a Yjs room that had only been opened, and its editors were closed for good.

## Cause

It compared sequence numbers, which also rise when a commit stores only the result of a key.

## Fix

Where the numbers differ, `Present` compares the digests of both states, and the numbers of their events.

## What is left

A Yjs room erases deleted text some seconds after it has gone quiet, which changes its state. By reading, a restore to a moment within those seconds therefore sets it back. The script now waits for that before it takes its moment.

## Cost

It reads both states of each object that has had a commit.

## Test

`RepeatedCommandsTest`.
