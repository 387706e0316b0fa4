# Shares as the unit of leases and of placement

This records three models that were made before any of it was built, and the rules that they show to be necessary.
[Standing heirs](standing-heirs.md), [moving shares](moving-shares.md) and [routing by share](routing-by-share.md) say where the server departs from them.

## The problem

An object is claimed, placed and inherited singly. So a dormant object's write costs two round trips, a failover costs a claim for each object just when
cores are scarce, and a new store gets no old data. [Leases by share](leases-by-share.md) covers only the leases that a lost host has left.

## A standing heir (`testing/models/standing.pml`)

The log gives each share to one tenancy, its *heir*. It may do so unasked, so one entry can end a tenancy and name the successors of all its shares.
Only the heir can change a free lease in its share. Whatever the heir has once seen of a free object therefore stays true until the heir itself acts.
That allows a *look*: an unlogged read of the lease and the state, at any replica, however stale, and at any time before it is used. A failover can load in bulk.

| Rule | Without it |
|---|---|
| A look counts only if its replica had applied the host's last batch that touched the object or gave up its share | `TRUST_OLD_LOOK`: a host releases an object, and loads the state from before its own writes |
| The look itself must show that the host has the share | `LOOK_FROM_BEFORE_GRANT`: a state that was loaded ahead of a failover misses the old owner's last write |
| A share covers only free leases | `SHARE_COVERS_HELD_LEASE`: two copies |
| Another host's claim wins only once the heir has handed the object on | `CLAIM_IGNORES_SHARE`: two copies |

The first rule needs no memory for each object that was ever released. A host can keep the objects of its batches that are not yet known to be applied,
and refuse any look from before those batches. If it keeps a look, it must drop that look when it activates the object or hands it on.

There are two ways to get an epoch, and both hold.

- **With claims.** The heir logs a claim ahead of the first commit, in the same batch, and the epoch is the lease's plus one. A write costs one round trip.
  A cold read costs one too, since a host that showed its epoch and died before the claim was logged would share that epoch with its successor (`ANSWER_BEFORE_CLAIM_IS_LOGGED`).
  The fence in `Ledger` stays as it is.
- **Without claims** (`NO_CLAIMS`). The heir takes epochs from a block that it has reserved from a counter in the log, so a cold read needs no entry. This needs
  three more rules. A logged claim takes its epoch from that counter too, since reads leave no trace in the lease (`CLAIM_COUNTS_FROM_LEASE`). An object that comes back
  from another host may be above the heir's block, which then needs a new one (`KEEP_OLD_BLOCK`). And the heir stops serving, reads included, before it hands on
  an object or gives up a share (`HAND_ON_WHILE_READING`, `GIVE_UP_WHILE_READING`). The shard no longer knows whether an object is active.

The first is built. The second would save two operations for each activation.

## Moving a share (`testing/models/transfer.pml`)

Transfers of a share are numbered. The source sends pages from a snapshot, many at once and in any order. It freezes the share once no host serves it, and sends
a tail with the changes since. One entry in its log commits the transfer. The target opens or discards its copy on that verdict alone.

| Rule | Without it |
|---|---|
| A shard refuses a share that its own log does not give it | `SERVE_ANY_SHARE`: an old route gets an empty object |
| The freeze waits until the heir has let go, and nothing is granted while frozen | `FREEZE_IGNORES_HOST`, `SERVE_WHILE_FROZEN`: two copies |
| No time-out opens or discards a copy | two copies, or none |
| A shard ignores a transfer whose number is not above all that it has seen | `UNNUMBERED`: after a move there and back, a late first message wipes the share |
| The tail waits for every page, and no page is taken after it | `TAIL_BEFORE_PAGES`, `PAGE_AFTER_TAIL`: a row is missing, or a deleted one returns |
| An arrival clears the share's old rows, and calls off their pending removal | `KEEP_OLD_ROWS`, `CLEAN_UP_LATE` |
| The tail carries the key horizon and the epoch counter, and the target takes the higher of each | `KEEP_OWN_HORIZON`: a forgotten key applies twice. `KEEP_OWN_EPOCHS` |
| A shard retires only when nothing is arriving and its verdicts are confirmed | `RETIRE_WHILE_ARRIVING`, `RETIRE_BEFORE_CONFIRMATION`: nobody has the share |

A backup's snapshots are taken one after another, so a share could slip from a shard that has not been copied to one that has. Three rules together prevent that, with no
second attempt. While a backup holds a shard, that shard neither acknowledges a tail nor commits a transfer. And if no snapshot owns a share, the complete copy with the highest number counts.

## Old names (`testing/models/gathering.pml`)

Today's names are spread by another hash. The old names that one shard has in one share are its *remainder*. A remainder moves like a share, and is merged into the share at its target.
The share's record lists the shards whose remainders it has taken in, and that list moves with the share. A shard serves a name whose directory row or generated name points at
an old shard only if the list has that shard. Neither directory rows nor names need rewriting.

It is not enough that the old shard says that the remainder has left (`BELIEVE_A_FORWARD`): between that commit and the verdict, the name would look new at the target.
A share and a remainder of it never move at the same time, or the remainder arrives where the share no longer is.

This assumes that a shard knows where a name without a row was first put. Today it checks that only with certificates (`HomeProofs`), so that check must become the rule for as long as a share has remainders.

## Wrong guesses

The first check of backups demanded the rows of the moment of each snapshot. A complete copy from an aborted transfer fails that, and is still right, since it has every write from before the backup began.
The first model also let a target take the tail of a transfer that had been aborted before its freeze, which no source sends.

## What the models leave out

Clocks, Raft, more than two hosts or two shards, single moves that cross a transfer, and the indexes of alarms and listings, which are taken to be rows like any other.
The largest searches had 65 million states (`standing` with `NO_CLAIMS`) and 7.6 million (`transfer` with a backup and three transfers).
