# A refused upload was reset if its rest took over 5 s

Who found it was not recorded.

## How it showed

By reading, when we asked whether `SmallHeapTest.manyLargeBodiesAtOnce` can fail by chance. It sends 350 bodies of 900 KB at once, and demands an answer to each.
We did not see it fail: it passed five times out of five on two cores that it shared with two or six busy processes.

## Cause

An edge that has no room for an upload answers 429, reads on for 5 s, and closes. The JDK's client reads nothing until it has sent its whole body. If that takes longer, on a slow link or a starved machine, it gets a reset in place of the refusal.

## Fix

The edge reads on until the client has been silent for 5 s, and for at most a minute (`LingeringClose`). What it reads is dropped.

## Cost

A refused client that keeps sending keeps its connection for up to a minute. It could have opened another.

## Tests

`LingeringCloseTest`, whose case of a slow client fails without the fix. `SmallHeapTest` is unchanged.
