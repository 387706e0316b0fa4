# A review of growing and shrinking

Somebody who had written none of it read the planner, learners, relays, `drain`, `remove` and the hand-over on SIGTERM. No way to a wrong answer was
found, nor to a quorum in one region. Three ways to leave a group with too few copies were. Each has a test that failed before its fix.

## What was wrong

**A leader that woke could end a move.** A move is over when a leader reports the voters that the map wants. Let a leader freeze and be replaced, and let its
replacement drain. When it wakes, its seat moves back to it, and its first report names just those voters, from before. The move counted as over, and the draining store
would have deleted replicas that still voted. Now all who claim to lead a group must agree. A revision in the report would not do, since the sleeper may get the new map
before it finds out that it does not lead.

**`remove` took a disk that was one of two.** It asked that the other replicas be alive and have a leader. But one of them may be catching up from an empty disk, and then the
leader and the dead node have the only copies. Now two others must have caught up.

**A group could stay unrepaired for ever.** If a move's newcomer died, and a member that was to stay died too, the two voters left still had a quorum. But the newcomer could not be replaced
while a member was silent, that member could not while the move lasted, and `remove` refused both. Now the move is called off, and the usual repair follows.

## Two things seen on 96 machines

**Two replicas moved 10 s after the cluster was laid out.** Third members are chosen one group after another, and the last have the least choice. With the exact distances that happens
to come out level, which is why no test saw it. If d to e measures 126 ms and not 120, b is the nearer, and the leveller then has work. The placer now levels before the groups exist.

| Stores in each of five regions | 1 | 2 | 3 | 4 | 7 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| Moves before | 1 | 2 | 3 | 4 | 7 | 30 |
| After | 0 | 0 | 0 | 0 | 0 | 0 |

The real run had two stores a region, and two moves. We do not have the distances that it measured.

**A leader heard no quorum 24 s after one of those moves began.** The move was not the cause. It was over, since the next term did not begin it again, and 23 s later a group that had never moved
did the same. The cluster was storing objects flat out. A leader whose own loop is late has since been excused; whether that or the network was the silence, the logs cannot tell.

## Tests that had become weaker

The rewrite of `PlannerTest` dropped two checks that nothing else made: that the directory is led from the centre *at first*, and that a shard has a standby host beside its third
replica. Both are back. That the third replica is in the second-nearest region is no longer checked, [by design](placement.md#replicas).

## Left as it is

- A newcomer that is alive but cannot take its replica, say for a full disk, holds its move open. Draining it does not help, and that group is not repaired meanwhile. Stop the node, and remove it.
  To call off a move whose newcomer lives, the leader would first have to say that it is no longer adding it. [That has since been done](placement.md#a-move-that-never-ends).
- A group that loses a member before it has ever had a leader is not repaired until somebody vouches for the others. A shard in that state takes no names.
- A store deletes a replica that its map does not name. With a map that is older than its replicas (a failed save, or a damaged file and a seed that is behind) that costs one copy, as an emptied disk does.
