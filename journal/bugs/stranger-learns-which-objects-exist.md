# Stranger learns which objects exist

It was found by the tester of the edge.

## How it showed

An unknown `Tenure-Home` got 400 only for unused names.

## Cause

The region was refused before a host judged the path.

## Fix

A stranger's unknown region is ignored.

## Cost

None.

## Test

`PublicPathsTest`.
