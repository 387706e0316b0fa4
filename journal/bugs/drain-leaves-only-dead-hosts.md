# Drain leaves only dead hosts

It was found by the tester of the operator's tools.

## How it showed

One of two hosts was down and the other was drained. `drain` exited with 0, and no object was served.

## Cause

A silent host keeps its place until `--repair-after`, and so counted as a successor.

## Fix

A shard keeps its draining host while no other listed host is alive, and the map says why.

## Cost

`drain` exits with 1 then, and the drain goes on once a host is back.

## Test

`StaffingTest`.
