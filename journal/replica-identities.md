# Replica identities, and changes of voters

## The problem

Version 0476bc1 lost acknowledged writes when replicas moved. There were two ways to see it from outside.

1. A store is drained, deletes its replica, and is later given the same group again, empty. A peer then restarts with an empty disk. Its
   [restart gate](old-and-empty-disks.md) asks both other replicas what they know. It hears from the store that was seated again, and from a third
   replica that is far behind, and is satisfied. The stale replica is elected, and 100 acknowledged writes are gone.
2. Two stores are drained and then seated again. Each passes the other's gate, and together they elect the stale third replica. No disk has failed.

A third fault left a shard down for good. A replica missed a move, the leader died, and the two that were left never elected one of themselves.

## How it got past the tests

The gate rests on one argument: whoever is asked either remembers the group's past, or is the one disk that is allowed to forget. A replica was known
by its node's id, so deleting it and creating it again was a loss of memory that the system inflicted on itself, as often as it liked.
We had reasoned about moves and about disks, but never about both at once.

- `restart.pml` has three fixed voters.
- The simulation replaces Raft with an ideal log.
- `MembershipTest` moved replicas only to nodes that had never had one, and `torture` never crossed a move with a disk fault.

## Options

| | Trouble |
|---|---|
| A tombstone on the store that deleted the replica | It is lost with an empty or old disk, and so is no use when it matters |
| Never give a node the same group twice | A region with two stores could drain each only once |
| Never repair a group that has no leader | It closes the two known paths, but a node can also be seated again just before the leader is lost |
| **A new identity for each seating** | The map must list the replicas and count them |

Only the last was built. The first we kept as a second line of defence, for a node whose disk was too full to save the map. The third is not needed: without
a leader, a repair changes nothing but the map.

## The design

The coordinator gives each replica a number that it never uses again. The founders have 0, so data from before this change needs no conversion.
Raft's configurations, votes and acknowledgements, and the gate, all go by node and number. A request for another number is refused.

Deleting a replica is then the same as crashing it for ever, which Raft tolerates. It remains to make sure that no voter is deleted:

- While a move is under way, the map retires no replica. Before, a newcomer that had been replaced by another was forgotten, though it might be voting.
- A leader reports a move as finished only when a majority of the voters has confirmed, in its term, that they have that revision of the map. A leader changes
  the voters only after a majority has answered, and none with a newer map. So a deposed leader's report cannot retire a replica that its successor is adding.
- A node deletes a replica only if its map has heard of that number. Before, a node that started with an old map deleted every replica that it had gained since.

## The models

`moves.pml` has the map, five stores and one failing disk, with elections and commits as single steps. With `SAME_IDENTITY` it finds both losses within a second,
the second with disk faults switched off. With numbered replicas it finds none.

While working out why the gate is right during a change of voters, we could not finish the argument. The gate asks the voters of the highest log. But the replica that is leaving or
arriving can be a candidate or a leader without being one of those. So `joint.pml` looks at one change closely, with votes and acknowledgements in flight. All of these
were possible in 0476bc1, and none had been seen:

| What the model shows | The rule against it |
|---|---|
| **Two leaders in one term.** The newcomer stands and gets a vote. The voter restarts empty, hears from the two others, who know nothing of that term yet, and votes again | Whoever grants such a candidate's pre-vote moves to its term at once |
| **A committed entry is lost.** The newcomer leads, and commits with one acknowledgement from before a restart and one from after that replica's gate had opened | Such a leader commits nothing. It passes on its log, and steps down |
| **No leader, with three of four replicas up.** Only the leaving replica has the entry that removes it. JRaft does not let it stand, and it refuses every shorter log | That entry is withheld from it until it is committed |
| **No leader after a missed move.** JRaft refuses a pre-vote to a candidate that its own log does not name. This is the third fault above | We decide pre-votes ourselves |

For the first, we considered a second round of voting, and having replicas record each other's restarts. Both need new messages or new state on disk. The term is on disk already.
An ordinary pre-vote still changes nothing, so ordinary elections are as they were. The price of the second rule is one more election, in the rare case that
a leader dies in mid-change while the other staying replica is behind.

## Wrong guesses

- *A replica should refuse any uncommitted configuration that leaves it out.* A newcomer that is needed for the quorum may still be reading through old ones, and a restarted
  leader does not know that those are committed. That is a deadlock. The leader withholds the entry instead, and only from a replica that it does not need.
- *The gate knows whom to ask.* It probed the map's members and the voters in the logs that it had heard. After a move was called off, the only replica with the data was neither.
  Our first test of the fix hung on that. The gate now probes every replica that the map lists.
- *The highest log sets the floor.* The [seeded schedules](../docs/testing.md) found a learner that held entries which every voter had lost. No voter could ever reach that floor. Now only voters set it.
- *A round of empty logs is harmless once a replica has been let in.* A newcomer could lower its floor to nothing that way, and then stand with the map's members as its voters.
  We found this by reading, and `RestartGateTest` shows it.

## A map that is forgotten

The second rule above rests on a majority remembering a revision of the map. But a node's saved map is on the same disk as its log, and goes back with it. The gate restored the term
and the log's floor after a restart, and nothing restored the revision. We suspected this from reading, and `MembershipTest` then showed it with one such restart:

1. A move to d is called off. The leader a and the follower b confirm that revision, so the coordinator retires d. Neither c nor d hears of it.
2. b restarts with the older map, and then a dies.
3. b and c elect a leader. All three of b, c and d agree on the old map, so d becomes a voter. It will delete its replica as soon as it sees a newer map.

`moves.pml` could not find this, since all its replicas read one map. In the schedules it needs three particular nodes to stay cut off from every newer map.

We considered writing the confirmed revision into the group's log. That is the plainest argument, but it needs a new kind of entry and a place in every checkpoint.
Instead the revision is now learned again in the way that the term is. Every answer to a probe carries the highest revision that its sender has had or heard of. The gate opens only
after answers from every quorum that the replica could have been in, so by then it has heard of any revision that it helped to confirm. A leader that has heard of a newer map than its own changes no voters.

That argument needs the confirming leader to have had the revision before the follower restarted. So an answer now counts toward a confirmation only if the probe
already carried that revision. `revisions.pml` checks both rules, and finds the retired voter without either.

## Not covered

The schedules' author showed that two stores which have given up a group, and are both restored from backups, can form the old group again with a stale third replica.
A replica now ignores any peer that its map has retired, which stops that as long as the third replica has a current map. If none of the three can reach a node with
a newer map, it still happens, and nothing on their disks tells it from an honest restart. The guarantees name this as an assumption.
