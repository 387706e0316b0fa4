# Status crashes on an earlier release

A tester found it.

## How it showed

`status` ended with a `NullPointerException` on a cluster of 02eea3b8, which the upgrade's steps have it look at.

## Cause

That release sends no list of jurisdictions.

## Fix

A missing list is an empty one.

## Cost

None.

## Test

`StatusTest`.
