# Waits for an operator, and lesser broken promises

| Item | Outcome |
|---|---|
| Deleted SQL rows stay in pages and backups | [Fixed](bugs/deleted-sql-rows-stay-stored.md), except for very large deletions, which have an expected failure |
| The third replica has more than the survivor of two voters | [Fixed](bugs/third-with-more-entries-waits-after-vouch.md), unless the map has given the third's seat away |
| A deploy's command waits for an unfounded shard | [Fixed](bugs/deploy-waits-for-an-unfounded-shard.md) from format 4 on |
| MBeans after a rollback | [Fixed](bugs/mbeans-stay-away-after-a-rollback.md) |
| A TypeScript turn's leftover callbacks | [Fixed](bugs/leftover-callbacks-fail-another-objects-turn.md) |
| `restore --object` after a vouched shard has retired | [Fixed](bugs/retired-shard-refuses-every-restore-of-an-object.md) |
| A new host serves nothing after a deploy key is removed | [Cleared](bugs/removed-deploy-key-stops-restarted-hosts.md#why-a-new-host-must-wait). It cannot tell that code from a thief's |
| A reader's socket stores an unused name's home | [Left](bugs/reader-fills-the-stores-disks.md#what-is-open), and nothing was built. An admitted socket needs an owner, so a fix needs a protocol that takes a name's home back |
| SIGTERM soon after a loss, or during a long silence | [Left](bugs/stop-during-a-short-pause-stops-every-shard.md#why-it-is-not-fixed). By reasoning, the one remaining design has the flaw of the modelled one |
| A call between busy objects times out | [Left](bugs/call-between-busy-objects-times-out.md). The queue's code was read, and nothing was built |
| 1,024 computing effects stop all others | [Left](bugs/busy-effects-stop-all-others.md), with no further attempt |
| Migrations of over 32 MiB fail every new object | [Left](bugs/large-migration-shuts-out-new-objects.md#what-is-open), with no further attempt. A read of an unused name would have to hold or store them |
