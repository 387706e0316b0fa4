# System tests of faults waited 90 s for most calls

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading. `Client.insist` retries for 90 s. The tests of faults timed one write after a fault, through one edge. Any other could have taken 89 s: through the other edges, to new names, or while the victim came back.

## Cause

One method served both the calls that set a test up and those that P5 covers.

## Fix

`Client.insistWithin` takes a limit, and the tests in `system/faults` give it 10 s for the calls that follow a crash or a freeze. `Increments` keeps the longest wait of all its writers. After the loss of an owner, a leader or a region, that must be within 10 s too, up to the moment when the object is at home again.

`insist` itself keeps its 90 s. Its other callers wait for cold nodes, quarantines and restores, for which no time is promised, and a limit there would fail on a busy machine.

## Cost

None.

## Tests

The change is to tests. On four cores the seven classes passed at 3e49c6eb, and the longest wait of any writer was 2.4 s.

## An independent review

Every change adds a limit, and none takes a demand away. Each timed call goes to a running edge while a majority runs, and where nodes were restarted it waits until all are ready, so P5 covers it. On six cores, with two classes at a time, the seven classes passed at b4e0aa99, and no writer waited for over 2.4 s. They were not run on two cores.
