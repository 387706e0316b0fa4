# A restore of a type resets unchanged objects

A tester found it.

## How it showed

`restore --type` set back a Yjs room that had only been opened, and its editors were closed for good.

## Cause

It compared sequence numbers, which also rise when a commit stores only the result of a key.

## Fix

Where the numbers differ, `Present` compares the digests of both states, and the numbers of their events.

A restore to a moment just before a sweep still set a Yjs room or a database back, [until sweeps were marked](restore-of-a-type-mistakes-sweeps.md).

## Cost

It reads both states of each object that has had a commit.

## Test

`RepeatedCommandsTest`.
