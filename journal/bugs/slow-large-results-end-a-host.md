# Slow turns with large results ran a host out of memory

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/slow-large-results-end-a-host.js`, 64 objects each got a call that waited up to 2 s and returned 15 MB. Both are within
the limits. A node with 1 GiB of heap ended with an `OutOfMemoryError`.

## Cause

A turn only looks for room for its output before it starts, by a prediction that is zero after small results. Up to 64 slow turns of one
method ran beside the loop, whatever the size of the heap, and all made their results at once. Encoding each took up to three times its size more.

## Fix

- A loop runs one slow turn for each 64 MiB of its share of the heap (`SideLimits`). No turn starts while the output gate is full, so
  the running turns are all that can exceed its budget.
- A thread that comes free goes to the waiting method that has the fewest.
- A large result is encoded in pieces of 1 MiB, so that its encoded copy is no larger than it is.

Reserving bytes as a result is encoded would not have been enough. The object's code makes the result first, often in one call of the JDK,
and 64 results of 15 MB fill that heap by themselves.

## Cost

Availability. With 1 GiB of heap for each loop, 16 slow turns run at once, where 64 of one method and 256 in all did before. Two more are
assured to each method, instead of eight. The others queue. The old limits return at 4 and 16 GiB for each loop, which `--host-threads` can arrange.

## Tests

`SideLanesTest.smallHeap_runsOnlyAsManyTurnsAsItHasRoomForTheResultsOf`. The old limits would start 128 turns there. The script passes.
An independent review found that one busy method kept all the shared threads, and left any other slow method one or two. They now share evenly
(`twoBusyMethods_comeToShareTheThreadsEvenly`). It measured the cost with a heap of 512 MiB and one call to each of 100 objects at once. Calls that wait for
100 ms all ended within 1.5 s, and those that wait for 500 ms within 6.6 s. Of those that wait for a second, 28 got 503. Other methods were not held up.
