# Old and empty disks

## The problem

Raft assumes that a replica remembers its votes and what it acknowledged. Say a and b hold a write and c does not. If b comes back
from a backup while a is cut off, b and c elect a leader, and the write is gone. Nothing on b's disk shows that it is old. An empty
disk, a log with a damaged end and a disk that lied about fsync are all the same case.

## Options

| | Empty disk | Old disk | Price |
|---|---|---|---|
| Trust the disk, as JRaft does | loses writes | loses writes | none |
| An empty disk is a new member, and joins as a learner | safe | loses writes | a change of voters |
| A start counter that the peers remember | safe | not if the copy was taken since the last start | a write at each start |
| **Every start is suspect** | safe | safe | a round trip at each start; and see below |

We first meant to combine the second and the last. But an empty disk is just the oldest possible disk, so one rule serves, and a
replica keeps its identity.

## The rule

`RestartGate` holds it, with no I/O and no clock.

1. A replica that starts takes no part in Raft, but it answers probes, so that all three can restart together. An answer gives the
   term, the last log position and the voters.
2. It goes by the voters of the highest log that it has heard of, since an old disk also names old peers. It is through when, in each
   set of voters, those that it has not heard, with itself, are no quorum. Among three voters that means both peers; a newcomer
   needs any two.
3. It saves the highest term heard, and never votes in that term or below.
4. The highest log heard is its *floor*. It backs no older log, its own included, until its own reaches the floor. Only then does it
   report that it is let in, for only then can the group lose another replica.
5. If the map says that the group has had a leader, and every log is empty, it waits and says so.

Whatever the replica helped to decide, a quorum decided. Rule 2 reaches another member of every such quorum, or the leader that was
still collecting it. This holds while some holder of each write keeps its disk: two disks that forget the same write lose it.

## The price

While one replica is gone and not yet replaced, another that restarts waits for it, and so the group has no quorum. It says whom it
is waiting for. `./tenure vouch` lets it go on with the peers that answer, for that start only. We found no safe way round this: from
b and c alone, the story above cannot be told from an honest restart.
We later confined this price to the first 45 s of an outage, by [going on with two voters](two-voters.md).

## What we got wrong on the way

- **A floor can be out of reach.** An answer includes entries that are only in the leader's memory. It must, since the restarted
  replica may have acknowledged them. If that leader crashes, no log reaches the floor. So a replica goes on probing, and takes the
  lowest floor of any complete round.
- **Flushing before answering is not needed.** A floor that is too high is safe, and the next round lowers it. A replica with a stalled
  log can then still answer.
- **Vouching excused too much.** It first excused every peer not yet heard in the current round. But it is given for a whole node, at
  any moment, so it could drop the floor of a healthy group that was between two rounds. Now a peer must miss five probes.
- **A leader can be outside its own voters**, while it commits its removal. Rule 2 would not ask it, though it may be collecting
  acknowledgements. So a leader that is leaving hands over first, and one that is elected in mid-change takes no proposals.
- **An old disk has an old map.** A leader that restarts with one would move its group back to a removed member that still runs.
  Answers now carry the map's revision. A leader changes voters only if the newcomer has the same one and no peer has a newer.
- **An empty replica needs voters.** Starting it with none looks safer, but JRaft then refuses every pre-vote, and its one live peer
  could never be elected. It starts with the map's members, and the floor keeps it from standing.

## Evidence

`OldDiskTest` plays the story above. With the wait taken out, four of its five tests fail; with only the floor taken out, one does.

We also ran three groups under load for 150 s a seed, with cuts, restarts of one and of all, wiped and rolled-back disks and
replaced members, and compared a running hash of every entry applied anywhere. Six seeds gave 505 faults and 260,000 entries with
no difference, and every group recovered. With the gate taken out, the first seed diverged.

## Not covered

A table may be ahead of its own log. That is harmless while some replica still has those entries. If an operator vouches them away,
this replica keeps their effects and the others do not. That is [now detected](bugs/replicas-differ-after-a-false-vouch.md).
