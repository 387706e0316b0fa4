# One mechanism for restores, the feed and exports

## The problem

A bad deploy damaged 50 of 200 workspaces, and they could only go back to the last full backup. Nor could a team get its changes out. [The internals](../docs/internals/history.md) describe what was built.

## Commits had no logical time

[The data path's design](new-data-path.md) has hosts put a hybrid logical time into each commit, and leaves that to the archive. None of it existed. We did not build it as designed.

| | A host dates each commit | A leader dates each entry |
|---|---|---|
| Cost for a commit | 12 bytes, and a field in its lease | none |
| A moment is | a subset of each log | a prefix of each log, as a backup's snapshots are |
| Whose wall clock counts | any host's | a leader's, checked against its two peers' |
| An idle shard's history reaches the present | only with a further mechanism | with any entry |

The second works because of the output gate: nothing leaves an object before its verdict, so the verdict can carry the time. Milliseconds would do for consistency. They would not do for the moment that undoes a restore, since a client's write and the restore's decision may share an entry. So each commit has its own nanosecond.

## Where changes wait

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| In each replica's memory | Stopping `dev`, or any loss of all three replicas, would leave a gap |
| In Raft's log | A replica that was filled from a checkpoint lacks it, and is often the next leader. The log also lacks the verdicts, and what a move has done to the rows |
| As expiring rows | They would stay on disk as long as the keys' results beside them, which is an hour |
| As a series | A series of 4 MiB ends the table's buffer early |
| As single rows | Chosen. One that is deleted while it is still in the buffer is never written |

## What the log holds

Rows alone would have made the replay trivial, but a feed could not tell a write from a move. Commits alone need no record of moves, since an object's commits are numbered across shards. But an object that moves between two shards' bases is then in neither, and pruning one shard would depend on all others. So the log has commits as commits, and all else as rows.

## Yjs rooms

A room could not be restored at all, because its editors upload what it lacks. Renumbering the authors would have broken relative positions that applications store. Comparing clocks misses an editor whose copy differs only by deletions. So the restored document gains one empty struct by a new author, and a copy without it is refused. At first that struct was never stored. Editors count it as deleted and send that deletion, which then had no struct after a second restore, and the room refused every edit. It is now stored once an update rests on it.

## The feed

A cursor for each shard would let one shard go on while another's bucket hangs, but an object that moves would then come out of order, and the cursor would grow with the cluster. One time is enough because logical time follows moves. The price is that the feed is as late as the latest shard.

It is served from the archive and not from the leaders, so a reader that is a week behind costs no store anything.

## Imports

A restore takes three commits and leaves a record in the object. An import of a small object takes one and leaves none: the host refuses it if the object has state, and says whether that is the same. So a repeat needs no idempotency key, and a resumed import needs no file of its own.

## Figures

All are from single runs on six cores of a machine that was overloaded by other work, with three nodes and a folder as the archive.

| | |
|---|---|
| `peak --scale 0.1` | The archive's own threads took 3.7 of 189 µs a request. Runs with and without it differed by less than their noise |
| Import of counters | 1.33 million in 150 s |
| One object of those, with the command's start | 2.3 to 3.7 s to a new name, and 3.9 to 4.9 s in place, where it waits for the moment that undoes it |
| A list of 2,000 | 8.4 s |
| The feed, from the start | 1.49 million lines within 15 s |
| Export | It had written 312,000 objects when it was stopped after 70 s |

**At the full rate of `peak` the archive misses its 5%.** On a machine of its own, 3d2bbbae took 89.6 µs a request with a folder as its archive, against 77.5 to 87.4 in four runs without, and its p99 was 14.6 ms against 13.8 to 14.6.
Another run took 115.8 µs and had a p99 of 72 ms, but its generator was 42 ms late too, for a cause that we do not know. The archive's threads took 4 µs in both. Merges took 3 to 4 more than usual, probably because the waiting changes pass through the tables.

Restores among 4 million objects and an import on 32 cores have not been measured.
