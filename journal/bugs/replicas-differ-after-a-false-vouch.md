# After a false `vouch`, replicas differed and nothing noticed

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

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

In two cases a replica cannot prove a loss. One that has restarted does not know whether the entries of its last second were committed. And one that is sent a checkpoint cannot compare that with its own entries.
Both also happen after a true `vouch`, when the group needs that replica, so it must not stop. Instead it sees from the skipped terms that an operator has vouched, and first copies its log and its checkpoint to `before-vouch-GROUP-term-TERM`, beside its folder (`BeforeVouchCopy`).
It says so in its log, though not in `status`, and then follows the leader.

A replica whose seat was given away meanwhile is retired before it hears from any leader. So each leader reports its term, rounded down to a quarter of a million, and the map keeps the highest.
A retired replica whose last entry is from before such a skip renames its folder to `before-vouch-…` instead of deleting it.
A `vouch` that only lowers the floor of a replica that is already let in gives entries up as well, and now skips terms too.

## A vouch on both sides

If an operator had vouched on both sides of a partition, the two last terms could be too close to show it, and no copy was made. Now the skip is counted from the entry at which the logs part, which is from before both words.
A checkpoint does not show where that is, so the oldest entry of the replica's log stands in for it. A replica also keeps its files if its last term is below the one in the map, by however little.
`FalseVouchTest.bothSidesWereVouchedFor_…` shows it, for an append and for a checkpoint.

## What is open

After a `vouch` on both sides, the loser can still keep no copy if its last term is not below the map's, and one of these holds:

- It is retired before it meets the other side's leader.
- It has cut its log beyond its own `vouch`, and is sent a checkpoint by a leader whose term is near its own.

To tell these from an ordinary replica, each would have to keep and exchange a list of its group's skips, through checkpoints too. That has not been built, and `FalseVouchTest.theLoserOfTwoVouches…_expectedToFail` shows the first case. A replica still stops if it can prove a loss.

## Cost

An append costs one more look at a term, and a busy replica writes 20 bytes a second to the new file `meta/committed`, without a sync. The earlier version ignores that file. Terms are large after a `vouch`, which shows in the metric `tenure_store_terms`. A replica that stops needs an operator.
A replica that was behind at a `vouch` may keep a copy that nobody needs. It answers no peer while it copies its log, and the copy can take as much space as the replica until an operator deletes it. The same holds for a replica that was away at a true `vouch` and is then retired.
The map and the reports have a new field, `rounded_term`. Files are kept only if the leader, the coordinator and the retired store all know it.

## Tests

`FalseVouchTest`. Five cases fail without the checks, and two without the copy; those two start the group again from the copy alone. `theHolderIsRetiredBeforeItMeetsTheNewLeader_…` was an expected failure until retired files were kept. `CoordinatorTest` shows that the map keeps the term.
An independent review added the copy, and looked by reading for a false stop after a power cut, a salvage, a refill or a rollback. It found [one](copied-folder-stops-its-replica.md).
A second independent review read the retirement against rounded terms, logs that are cut or damaged, and false reports, and found no way to delete such files.
