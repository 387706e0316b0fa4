# Sockets stayed open and silent while their edge was cut off

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

By reading, and in `StrandedTest`: an edge whose whole region was cut off kept its sockets for the full minute. To their clients the rooms looked quiet, while other edges delivered events.

## Cause

A socket was sent away only when the shard confirmed that the owner lived out of reach. An edge that reaches nobody gets no such word.

## Fix

While a question of a lane is overdue, or an owner says that it is suspended, the lane asks every replica of that group who leads, and after a few seconds pings hosts of other regions too. If no node of another region says anything for 20 s, no majority is in reach, and the lane closes its sockets with 1013 (`IsolationDetector`).
In a cluster of one region, any other node counts. The time is counted in ticks, so a pause of the edge does not pass for silence. A failover, however long, closes nothing as long as another region answers.

## Cost

An edge cannot tell being cut off from the loss of all other regions. In that case its clients are sent away although no other edge can do better, and they resume when the cluster is back.

## Tests

`StrandedTest` cuts off the edge alone, with its region, and together with the owner. One of its cases demanded the old behaviour. It now demands 1013 between 15 and 30 s, and a new one that cuts of 15 s close nothing. This has run only in the simulation.
An independent review found that torture's `SocketCheck` still demanded the silence, if no other edge was served either, as in a slow `rollback`. A cut-off edge cannot tell that from `isolate-region`, where it must close.
The check now also accepts 1013 from an edge that the run has cut off for 15 s, and `rollback` records that cut, so that calls which succeed in it count as violations too. Cuts in one direction are not recorded, and excuse nothing.
The check from outside already accepted 1013 after 14 s without service.
A second independent review read that change to `SocketCheck`. The old check demanded this bug. The new one excuses only 1013, only on the edge that was cut off, and only after the 15 s for which an owner may be out of reach.
It also found that `rollback`, `false-vouch` and `vouch` did not record the time in which the third region reaches nobody. After a slow restart its right 1013 would have counted as a violation. That time is now recorded too.
A third review found that the first version of this excused too much where hosts and edges outlive their region's store, and missed `vouch`. Both were changed as it proposed.
