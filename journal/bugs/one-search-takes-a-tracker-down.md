# One search took a tracker down

## How it showed

The tester who acted as a new user found it. A reader's search for a word of a pasted log quarantined the example's project.

## Cause

`snippet()` takes time that grows with the square of a row's matches, and cannot be interrupted. Neither issues nor searches had a bound.

## Fix

Both have a bound, and a long issue's excerpt is cut with `substr`. The bound on issues also keeps a page of `list` within a result's size.

## Cost

A long issue's excerpt has no brackets around its matches.

## Tests

`TrackerTest.anIssueRepeatsAWordVeryOften_searchesAreAnsweredOrRefused`.
