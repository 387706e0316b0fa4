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

A room could not be restored at all, because its editors upload what it lacks. Renumbering the authors would have broken relative positions that applications store. Comparing clocks misses an editor whose copy differs only by deletions. So the restored document gains one empty struct by a new author, and a copy without it is refused.
