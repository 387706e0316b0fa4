# Finding where a follower's log diverges

## The problem

A leader that is cut off goes on appending entries that will never commit. When it returns as a follower, the new leader must find
the last entry that they share. JRaft's leader steps back by one entry for each refusal, and each refusal costs a round trip.

A check from outside cut off a leader that was taking about 330 writes a second, and later made it part of the only majority, with
150 ms between the two survivors. The shard took no write for **81 s**. The promise is 10 s.

## How it got past the tests

Our tests of replication cut off leaders that had a handful of uncommitted entries, on links with no delay, so the search was
instant. The simulation has no Raft in it. In `torture` a returning leader is seldom needed at once, because the other two replicas
go on committing, and nothing measured how long the third took to return.

## Options

We built only the third. The others were ruled out by reasoning.

| The next index to try is | Round trips | Why not |
|---|---|---|
| the follower's commit index | one | After a restart a follower knows only its checkpoint's index. The leader would resend megabytes of shared entries, or a whole checkpoint if it had compacted them |
| the start of the conflicting term, as in the Raft paper | one for each term | A term can last for days, so this overshoots in the same way |
| **the last entry whose term does not rule it out, searched on both sides** | one for each term | |

`LogMatching` does the search. A refusal names the follower's last entry whose term is no higher than the one that the leader asked
about. The leader then finds its own last entry whose term is no higher than that one's. Both are binary searches, and neither can
pass an entry that the logs share. The idea is also used by etcd. JRaft is unchanged: it is told that the follower's log ends there.

With it, the same check took its write after **3.9 s**, in two runs of two. Its control, in which the old leader has nothing
uncommitted, also takes 3.9 s, so the search no longer shows.

## A probe that is never answered

A replica that is still starting drops messages. JRaft then waited three seconds for its first probe, and ignored the answers to later ones
meanwhile. We saw that delay in the logs of a refill. Heartbeats and probes are answered in order, so the answer to a later one now fails the earlier one at once.

## The opposite case

A leader that has missed acknowledgements can build on an entry that the follower has already compacted away. JRaft's follower refuses
that too, and the leader steps back, which is the wrong direction. We found this by reading, and `DivergentLogTest` confirms the
refusal. Compacted entries are committed and must match, so the follower now drops them from the request and takes the rest.
