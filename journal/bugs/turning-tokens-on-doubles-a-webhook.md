# Turning tokens on doubled a webhook

The tester of the upgrade and the tester of the clients and connectors each found it.

## How it showed

A request without a token and its retry reached one edge that asked for tokens and one that did not. Both applied.

## Cause

A stranger's key and a bare key did not look for each other.

## Fix

Each leaves the marker that the other looks for.

## Cost

One more small record for each keyed HTTP request that has no scope or comes through an edge without tokens.

## Tests

`PublicPathsTest`.
