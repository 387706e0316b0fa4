# A restore of a type resets unchanged objects

A tester found it.

## How it showed

`restore --type` set back a Yjs room that had only been opened, and its editors were closed for good.

## Cause

It compared sequence numbers, which also rise when a commit stores only the result of a key.

## Fix

Where the numbers differ, `Present` compares the digests of both states, and the numbers of their events.

## Cost

It reads both states of each object that has had a commit.

## Test

`RepeatedCommandsTest`.
