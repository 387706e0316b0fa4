# A token that may only read could freeze an edge with Yjs frames

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Eight sockets of one reader each sent three frames of 4 MiB. Another caller's write waited 38 s (`checks/defects/reader-freezes-an-edge-with-yjs-frames.js`).

## Cause

The edge took an update apart on its loop, all at once, and left the check of the token to the host. One frame could become 800,000 calls. An awareness frame was
parsed entry by entry, each with its JSON.

## Fix

- A reader's update is judged by its first number, which says whether it inserts anything, and is never passed on.
- A writer's large update is read only as far as its next part: about 128 KiB, or one value. The next is read when that has been saved. An update has at most 1,000 parts.
  Updates that wait are charged to the loop's memory, and a socket that is 4 MiB ahead is not read.
- Of an awareness frame the first 1,001 entries are read, and only the sender's own state is parsed, once, if it is within the limit of 1 KiB.
- A state vector is at most 750 KiB.

## Cost

None.

## Tests

In `YjsSocketTest`: `followerInserts_…`, `oneFrameFallsIntoVeryManyParts_…` and `awarenessHasVeryManyEntries_…`, which fail on d105f5d5. The script exits with 0.

An independent review timed the longest step that is left, the check of one JSON value of 4 MB. Huge numbers, long names and deep or wide arrays took at most half a second in a cold JVM, and only a writer can cause it.
