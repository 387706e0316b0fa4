# A deposed leader answered lookups, listings and reads of state from its old table

The check from outside found it.

## How it showed

`checks/defects/deposed-leader-answers-an-operator.js` pauses a shard's leader, and deletes, creates and moves objects through the others. The
woken leader's listing had the deleted object and lacked the new one, and its lookup gave the moved object's old home. By reading, the operator's
`/state` was stale in the same way, and could be empty if the object left the shard while its rows were being read.

## Cause

`Shard` asked only whether the replica took itself for the leader. A host names an index of the log that the answer must reflect, but an
operator has none to name. And the rows of `/state` are read on another thread, after the lease, with nothing to keep a move from erasing them in between.

## Fix

A question that names no index is answered only after a log entry, proposed after the question came, has been applied. Rosters and events are
excepted, since they carry a position of their own. After reading rows for such a question, the shard looks at the lease again, and starts over if a move has begun or ended.

## Cost

A lookup, a listing and a page of state each take one round of the shard's log. They now get 503 while the shard cannot commit.

## Tests

`OperatorQueriesTest`, of which four cases fail without the fix. The script and its control exit with 0.
An independent review read the fix for changes of leader and for moves during a read, and found no fault.
