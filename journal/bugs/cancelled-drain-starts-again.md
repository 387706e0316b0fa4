# A cancelled drain started again by itself

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

A drain was begun and cancelled while the leading coordinator was frozen. When that one next led, the node was draining again.

## Cause

The frozen coordinator woke, stored the old request, and lost the lead before its next plan. It kept the request. A cancellation that came before the next plan did not remove it either.

## Fix

A coordinator forgets its stored requests whenever the leader changes. A request for the state that a node already has removes any stored one.

## Cost

None. Whoever asks repeats the request until the map shows it.

## Tests

Two cases of `CoordinatorTest`, which failed without the fix. `checks/defects/cancelled-drain-starts-again.js` passed its one run.
