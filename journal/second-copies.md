# Objects that have two copies already

A cluster that ran ac941e04 may have [forked objects](bugs/aborted-transfer-leaves-a-second-copy.md). `HomeProofs` takes a commit for proof of a home, so it lets both copies go on. A move to the second copy's shard erased that copy. A restore either failed, or mixed the rows of the two if they went to one shard.

## Finding them

| Option | Verdict |
|---|---|
| Prove the home at every claim | Every failover and every dormant object would wait for the directory, and heirs could start nothing ahead of the log |
| Remember the verdict in the leader's memory | The copy would run again after each election |
| **One pass in the background, with its verdicts in the log** | Chosen. It needs format 4, and a copy takes calls until the pass reaches it |

None of these was measured. Only shards that have taken part in a transfer make the pass. A copy that has moved on to a shard which never did is found only when a move meets it.

A wrong verdict would take a sound object out of service. So a copy is set aside only if the directory has led to an object in another shard, while this one's lease and share stayed where they were. `audit.pml` shows that the count of moves has to be compared, since the object may leave and come back meanwhile. Every simulation without forgery fails if a shard sets anything aside.

## Checking before the object runs

Since the upgrade [stops the cluster](stopping-to-upgrade.md), a copy need not take any call. A pause for the whole pass would grow with the tables, so the first option is now combined with the third: until a pass has covered an object, its claim, look or move waits for a check of its own. The map's `upgraded_from` limits that to clusters which may have run 0.3.0, and a new cluster makes no pass at all.

Every shard of such a cluster makes the pass, since a copy may have moved. Passes of format 4 do not count, because a copy could still move to a shard that had finished. A move that was committed before the stop would name the copy's new shard in the directory, and so turn it into the object. So the target answers that move's verdict only after its check.

A mark in each lease would have spared later transfers their checks, but would have to be logged for every object.

## Keeping them

Renaming the copy would have let the object move in beside it, but takes a log entry that rewrites any number of rows. Instead the lease becomes a forwarding record with a mark, and the rows stay. All that follows forwards then needs no change. The price is that moves and transfers which would bring the two together are refused until an operator discards one.

A restore finds unmarked copies by keeping a hash of each object's name, and reads the backup once more if two are equal. A backup has no forwards of shares, so its directory cannot always decide.

## Cost

After each transfer, the target reads its leases once more, and asks the directory about each object that has arrived.

## Tests

`SecondCopiesTest` and `ForkedObjectsTest`.
