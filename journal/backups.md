# Backups

## The problem

Replication survives the loss of one region. Nothing survived the loss of two, or an application that ruined its own data. A backup has to be taken while the cluster serves, and has to fit a cluster with other shards.
[docs/backup.md](../docs/backup.md) says what it promises. This page says why it is built that way. Where an option has no figure, we rejected it by reasoning and did not build it.

## What is copied

| Option | Why not |
|---|---|
| A checkpoint's RocksDB files | They fit only a cluster with the same shards. To split them, the restore would have to open them, so it would depend on how the table uses RocksDB |
| One object at a time, through its owner | It would activate every dormant object. The results of idempotency keys are sorted by time, so each object would also need a pass over all of them |
| **A shard's rows at one index of its log, each labelled with its object** | chosen |

The exporter does not know what rows mean. It only finds each row's owner from its key (`RowKey`), and every series under an object's prefix travels alike. When messages between objects were added, their rows needed no change there.
A row that it cannot attribute fails the backup. The indexes of alarms and of names are not copied, since they follow from the leases.

Homes come from two places. A lease with a commit gives its object a home, which also covers generated names, of which the directory knows nothing. The directory adds the names that have a home but were never written.

## The snapshot goes through the log

A leader could take a snapshot by itself after a barrier. But then a backup of hours would have to start again whenever one of those leaders died. So the order is a log entry, and every replica takes the same snapshot.
A reader can change replicas between two pages, and can read in its own region.

The table buffers writes in front of RocksDB, so a RocksDB snapshot that is taken at once lacks the latest commits. Waiting for the buffer would stall the shard. The buffer is sealed instead, and the thread that writes it takes the snapshot before the next can be written.

We first trusted the contact node's map for the list of shards, and relied on the directory to reveal a shard that was missing from it. Generated names, which leave no trace in the directory, broke that.
The coordinator now confirms the map's version with an entry in its log, before the snapshots and again after them. The price is that a backup cannot begin while the coordinators have no quorum.

## Messages between objects

Shards take their snapshots tens or hundreds of milliseconds apart. A message that is acknowledged before the sender's snapshot but applied after the receiver's is lost by a restore. One that is applied before the receiver's snapshot but sent after the sender's exists on one side only.

| Option | |
|---|---|
| Detect it: each message names its predecessor | Messages do that anyway. But a gap shows only at the pair's next message, which may never come, and the money is gone all the same |
| Every shard stops applying commits until all have their snapshots | Clients would wait, and a slow shard would cost the others their tenancies |
| **After its snapshot, a shard holds back only what its objects send to other objects** | chosen |

The hold needs no agreement with hosts beforehand. No output leaves a host before the result of the batch that it depends on, and that result says whether messages are held.
So nothing that follows one snapshot can influence another, which is the condition for a consistent cut. The hold is kept only in the leader's memory. The release is confirmed by a log entry, and fails if the leader has changed or five seconds have passed. The backup then takes new snapshots.

`BackupTest` has nine accounts in three distant regions pay each other while it takes its backup. We ran it once with the hold switched off, and the restored books disagreed: a receiver had payment 12 from a sender that had made 10.

## A restore needs a cluster that was founded for it

Restoring into any empty cluster would be more convenient. But after a disaster clients are already retrying at the old addresses, so no cluster stays empty, and it would have to be fenced and checked first.
A cluster that is founded with `--await-restore` simply gets no hosts for its shards. That one condition in the planner stops calls, sockets, alarms and messages.

Each step can be repeated. The list of shards for each region is fixed in the map at the start, or a store that joined between two attempts would split an object's rows over two shards.
A shard refuses imports once it has had a tenancy, so a restore command that was frozen cannot overwrite later writes.

A shard may take objects from several old ones, which had forgotten idempotency keys up to different times. It takes the latest of those horizons. Otherwise a key whose result one of them had dropped would pass for new.

## Generations come from the clock

Counting them, as the backup's generation plus one, gives two restores of one backup the same number. That happens whenever a first attempt is given up. A generation is therefore the second in which its cluster was founded, and its epochs start at a million times that.
The floor travels in each tenancy's terms, so it is in the log, and it also covers names that the old cluster created after the backup and shards that are made later.

## Sockets that resume

The contract says that event numbers have no gaps, so a restored object uses the lost numbers again. Once it has passed 120, nothing in `?after=120` says which history the client followed.

| Option | Why not |
|---|---|
| Skip ahead in the numbers | It is exact for every client, but breaks the contract |
| Believe a number that is no higher than the backup's last event | It is wrong for a client that followed another restore in between, and does nothing for higher numbers |
| Believe a number that equals the object's last event | It is wrong whenever as many events have been added as were lost |
| Reset every client that names no generation, for ever | See below |
| **Clients name their generation. Those that do not are reset for an hour** | chosen |

Our first choice was a week. Then we read our own example page, which answers a reset by reloading and subscribing again with only `after`. It would have done that in a loop for the whole week, and others will write the same code.
The clients now remember the generation of an object's last reset, and the default is an hour. For a client on a bare WebSocket no setting is free of cost, and the documentation says so.

## Measured

On one machine that was overloaded by other work (a load average of 70 to 190 on 32 cores), so the times are upper bounds. The cluster was `./tenure dev --rtt 30,80,150`, with 200,000 objects of the workload `peak`.

| | |
|---|---|
| Rows; as files | 870 MiB; 257 MiB |
| Backup of an idle cluster, at the default limit of 32 MiB/s | 32 s. The three nodes used 21 s of CPU, of which about 11 s is what they use when idle. The command used 39 s |
| Four backups during 240 s at 2,000 requests/s | 32 to 52 s each. No request failed or was retried, no tenancy was lost, and there was no election. The longest wait of the run was 407 ms |
| `restore --verify-only` | 9 s |
| Restore from 3 shards in 3 processes to 6 shards in 12 | 48 s, the check included |
| The S3 library, with the JDK's HTTP client | 8.6 MB, beside 110 MB of other libraries |
| Jazzer on the manifest and the pages | 2.3 million inputs in three minutes, and no finding |

The machine was too noisy to show what a backup does to the p99, and we have not tried one at the full peak or beyond a gigabyte.
