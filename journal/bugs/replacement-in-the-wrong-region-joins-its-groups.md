# A replacement in the wrong region joined its groups

The tester of the operator's tools saw it in a log.

## How it showed

An empty node with a known id and another `--region` was let into its groups before the coordinator refused it. With the coordinators down it would have stayed, so both copies of a write could lie in one region.

## Cause

Only the coordinator compared a node's region with the map's.

## Fix

The node makes the same check, `Layout.objectionTo`, on its saved map and on each new one, before any replica follows it.

## Cost

A node that reuses a removed id in another region stops if a seed offers it a map from before the removal. It has to be started again.

## Test

`WrongRegionTest`.
