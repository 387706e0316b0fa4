# Running code loses its subclasses

The tester of the operator's tools suspected it, by reading.

## How it showed

In a test, a loader whose jar had been deleted failed to list a class's subclasses. A deploy deletes the jars of a version whose turns may still run.

## Cause

The first such question opened the jars again by their paths.

## Fix

It reads the jars that the loader has open.

## Cost

None.

## Test

`LibrariesTest`.
