# After a false `vouch`, replicas differed and nothing noticed

## How it showed

By reading, and the guarantees admitted it. a and b hold a write. b is emptied, and an operator vouches for it while a is away. When a returns, it takes the new leader's entries in place of its own, but its table has applied the old ones.
It keeps their effects, skips as many of the new entries, and may later lead. The only copy of the lost writes is gone too.

## Cause

A follower trusted its leader to have every committed entry, as Raft may. And the group could use a term again that only a had seen, so that different entries had the same index and term.

## Fix

- A follower checks each append and each offer of a checkpoint against the entries that it knows to be committed (`CommittedEntries`). Raft forgets at a restart which those are, so a replica notes the index once a second (`CommitMarkFile`). Its table's index counts too.
- A replica that reaches its floor with a log that ends before its table's index has lost entries too.
- Either way it stops that group, marks its folder with the file `diverged`, and says in its log, `/readyz` and `status` what happened and what to do. It stays stopped through restarts. If the map retires it, the folder is renamed to `diverged-GROUP` and not deleted.
- A gate that is vouched for skips a million terms or more, so that terms tell the two histories apart.

Two cases are not noticed, and in both the replicas end up the same. A replica that has restarted does not know that the entries of its last second were committed, and replaces them. And one that is so far behind that it is sent a checkpoint cannot compare that with its own entries.

## Cost

An append costs one more look at a term, and a busy replica writes 20 bytes a second to the new file `meta/committed`, without a sync. The earlier version ignores that file. Terms are large after a `vouch`, which shows in the metric `tenure_store_terms`. A replica that stops needs an operator.

## Tests

`FalseVouchTest`, whose five cases fail without the checks.
