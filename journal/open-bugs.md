# The open bugs, with their causes and tests

[The known issues](../docs/known-issues.md) tell users what they would see and what to do. This page has the same bugs one by one, with the runs that showed them and the accounts of their causes.

Each has a test that is expected to fail, unless it says otherwise.
A name with hyphens is a script in [checks/defects](../checks/defects/README.md), which is run by hand. Any other is a JUnit class, whose method ends in `expectedToFail`.
The links lead to the journal, which has the cause and what was tried.

## Lost data and wrong answers

The [assumptions](../docs/guarantees.md#assumptions) name the faults that no node can tell from an honest restart or a running clock. In these cases every good copy is gone, or an operator's word was false:

| What you would see | What to do | Test |
|---|---|---|
| Every voter that had a group's last writes loses them, and a silent learner or newcomer has a copy. `vouch` [goes on without it](bugs/vouch-passes-over-a-learner.md#what-cannot-be-fixed) if you name that store in `--give-up` | Start every store that `vouch` lists. Restore a voter's disk if you can | `RestartGateTest` demands the names, and that a true word ends the wait |
| A log that d105f5d5 cut at a term's end, or whose last record of a term was wiped out under 0.3.0, [is not lent](bugs/bad-entry-before-a-new-term-hides-the-rest.md), and `vouch` loses it | Restore a disk or a backup | `LastCopyTest` |
| After a `vouch` on both sides, the loser keeps no copy if it is retired before it meets the other leader, or has cut its log beyond its own `vouch` | Vouch on one side only | `FalseVouchTest` shows the first |
| The table files of two replicas are damaged, and both have cut their logs beyond where the third ends. [No sound copy has those writes](bugs/damaged-tables-discard-sound-logs.md), and the shard waits for `vouch`, which loses them | Restore one of the disks, or a backup | `DerivedDataTest` demands the wait |

These give a wrong answer, or keep data that should be gone:

| What you would see | What to do | Test |
|---|---|---|
| A restored Yjs room [takes the deletions](bugs/earlier-yjs-copy-deletes-restored-text.md) of an earlier copy that is loaded after `sync`. They are the same bytes as a user's deletion | Load copies before connecting | `EarlierCopyTest` |
| A kept instance's fields cannot be compared, and its handler answers a forgery with a status below 400. [The forgery uses up that key](kept-instances-and-keys.md) | Refuse with 400 or above | `KeptInstanceModelTest` |
| A salvage [takes users' data for a record](bugs/search-takes-users-data-for-a-record.md) if the start of the last one is wiped out | Empty that disk | `RecordSearchTest` |
| Work that 02eea3b8 left half done [can pay once more](named-calls.md), and [two kinds of first-format retry](old-keys.md) apply twice | Let such work finish before the upgrade | `NamingOldCallsTest`, `OldKeysTest` |
| An edited Java value without notes is read by Jackson, which can drop ignored members, and a part whose type is not declared becomes what its JSON looks like | Keep the notes, or export again | `ImportedFieldTest` |
| By reading, a kept instance's turn is saved without unawaited work if a module [keeps a socket or a worker thread open](bugs/turn-is-saved-before-unreported-work.md) | Await all work | None |
| A reader's async message runs a timer that saves writers' edits, [and they are lost](bugs/readers-slow-message-drops-a-debounced-edit.md#what-is-open) | Set the timer after the last `await` | `instance-timers.test.ts` |
| `erase --id` purges again if its edge died just after ordering the purge, and 128 purges have come since or the names differ | Check an erasure before the name is used again | None |
| A copy of both feeds that passes over `withheld` [lacks objects](bugs/late-feed-deletes-living-objects.md) | Begin again at such a line | `ArchivePlacesTest` demands the member |
| A constructor overrides an added member in a way [that no deploy sees](bugs/overridden-initializer-is-believed.md), or the jar comes by `--app` | Declare `@WhenAbsent` | `JavaPlacesTest`, `RecordedShapesTest` |
| By reading, an erased object's key [stays as text](bugs/erase-keeps-a-key-of-43-characters.md) if the object moves during its purge | Keep personal data out of keys | None |
| `restore --object` compares nothing with the code during the upgrade. `dev` can misread what is first written during a deploy. Code that drops a migration and has exactly the former type passes for a rollback. Calls between objects have no recorded shape | Run `check-values` | None |
| A majority of wrong clocks misdates the history | Keep clocks right | `HistoryClockTest` |
| Stores that are killed leave their last 2 s out of the archive | Take a backup | `ArchiverTest` |
| A callee's kept answer [can outlast `--erase-within`](bugs/kept-answers-are-never-released.md) if its caller's host dies in the middle of an attempt, and that call is never made again | `erase` the callee | None |
| By reading, `erase` does not know of a second copy from 0.3.0 that no host has ever tried to run | Call the object once | None |

## Crashes and security

| What you would see | What to do | Test |
|---|---|---|
| A second process is started under a running node's id. One node dismisses it just as another, which is cut off from the first, lets it in. [Both can end](bugs/twin-reaches-a-node-without-a-link.md#what-is-open) | Start the right one again | `IncarnationGuardTest` |
| Code that makes its host vanish without a word, as by `halt`, [ends two hosts](holding-back.md#what-is-open), or three, before it is held back. If it takes over half a second to do so, it is never held | Deploy a fix, and run hosts apart from stores | `RunningCodeTest` |
| A leak of memory in many small steps ends a host, and nothing is held back | Keep stores on nodes of their own | `QuarantineTest` |
| An effect ends its host, and [others that were running are held back with it](holding-back.md#what-is-open) | They go on by themselves | `RunningCodeTest` |
| Object code that keeps all file descriptors makes other code on its host fail | Restart the node | `hosts/leaked-descriptors-are-never-freed` |
| On macOS, SQL that is called from very deep recursion can end the JVM | Run hosts on Linux | None |
| A token that may only read [stores a name's home and lease](bugs/reader-fills-the-stores-disks.md#what-is-open) by opening a socket on an unused name, if the type overrides `onConnect` or `onPresence`. On other types it sees no presence until the name is in use | Limit readers' scopes to names that exist | `ReadersSocketTest` |
| An object converts a client's large, deep `Json` to a recursive type that has `@JsonTypeInfo`. That [can fill the heap](bugs/nested-variants-exhaust-the-heap.md#what-is-open) and quarantine it, if each name comes last | Declare the parameter with that type, or use a sealed type without the annotation | `NestedArgumentsTest` |
| A host's key can [slow a store down](bugs/peer-fills-a-node-through-its-links.md#still-open) with a flood of batches, since hosts have no shares of a store's time | Revoke its certificate | `MailboxTest` |
| A host's key can take every vacant share and keep it, so that no other host can start an object there. It cannot deploy, but it can damage the stored code | Revoke its certificate, and deploy again | `ForgedBatchTest` |

## Objects that stay down for longer than 10 s

None of these loses a write or gives a wrong answer.

| What you would see | What to do | Test |
|---|---|---|
| Far more clients than a host can serve call a method that calls many objects. [Almost none succeeds while that lasts](bugs/overload-of-calling-turns-serves-nobody.md) | Set `--max-rate-per-caller` | `CallingOverloadTest` |
| Tens of thousands of small turns wait for one object, and [fill the heap](bugs/small-waiting-turns-fill-the-heap.md) | Give hosts more heap | `CallingTurnsTest` |
| Overwrites fill a disk that has little room, or fill it within seconds or while a snapshot is held. No writer is refused, and a follower whose table waits still gathers log | Size the disks | None |
| At full size on overloaded machines, a frozen region's lead went to an overloaded store, and an object [took no write for 13.4 s](bugs/heirs-give-up-at-a-slow-leader.md). Only 5.6 s of that are mended, on an inferred cause | Leave [room](../docs/sizing.md) | None. It was seen on 97 machines |
| A region is lost at peak. Its last objects are back after 7 to 8 s, and [after more than 10 s](../BENCHMARKS.md#this-release) if the survivors' machine also loses a tenth of its cores | Leave [room](../docs/sizing.md) | None. `./tenure bench peak-region-loss` shows it |
| Sites restart together on a machine that is short of cores. Calls through them [waited 10 to 12 s](gateways.md#a-testers-runs), probably since their code is still cold | Restart sites a few at a time | The check from outside, with `--layout gateways` |
| A [leading store](slow-leaders.md) that is only somewhat slower than its peers keeps its work. So does such a [host](slow-hosts.md) if it is its region's only one, or only its costly methods are behind | Drain it | None |
| A host has just started or joined, and its cores are full. On two cores with TypeScript, writes to its objects [waited up to 10.6 s, and alarms up to 12.1 s](outside-runs.md#the-crossed-command-at-fff64627). On a busier machine writes waited up to 24 s | Leave [room](../docs/sizing.md), and retry under the same key | The crossed run of the check from outside |
| A host is overloaded, as after the loss of a region. Its busiest callers [are refused for up to 20 s](bugs/one-full-host-fails-its-busiest-callers.md), until its neighbours have taken objects over, and for longer if they have no room | Leave [room](../docs/sizing.md) on the slowest host | `stress/nearly-full-host-refuses-for-long` |
| A shard's lead changes hands while a replica is away. That replica may then [copy the whole table](bugs/short-pause-costs-a-whole-table.md#what-is-left), and the shard survives no further loss meanwhile | Raise `--checkpoint-bytes` | None. It was seen on many machines |
| Stores are added while the hosts' machines are two thirds busy. Some objects [took no write for over 15 s](many-machines-0.3.0.md#300-and-420-cores) in 0.3.0, and that has not been run again | Leave [room](../docs/sizing.md), and retry under the same key | None. It was seen on 105 machines |
| A host or a region is lost while a cluster at peak is already over 10 s behind. Some objects [do not come back under that load](bugs/region-lost-at-peak-comes-back-late.md#the-full-runs), and survivors can lose their tenancies | Leave [room](../docs/sizing.md) | None. `./tenure bench peak-region-loss` shows it |
| A region stops hearing the others, soon after nodes have started. Some writes [wait just over 10 s](outside-runs.md#runs-of-1af6f0ee). The cause is not known | Retry under the same key | None. Runs 71 and 94 of the check from outside showed it |
| A region that loses a third of its packets [keeps its objects](bugs/lossy-region-keeps-its-objects.md#what-is-open), and writes wait up to 16 s, if the nodes run without Linux's epoll, behind a TCP proxy or with `--no-detours` | Stop that region's nodes until the route is sound | `DetourTest` |
| A route that [drops only jumbo frames](bugs/route-that-drops-only-jumbo-frames.md#what-is-open) stalls large messages for good, if the nodes run without Linux's epoll or the route lies between two TCP proxies | Set the interfaces' MTU to that of the route | `PaddingTest` |
| One of two voters is gone for good, the third replica has more entries than the survivor, and the map has given the third's seat away. After `vouch` the shard [still waits](bugs/third-with-more-entries-waits-after-vouch.md#what-is-open) | Start a node under the lost voter's id, with an empty disk | `DerivedDataTest` demands the wait |
| Many packets are lost on the routes between all regions, or on one route while a store is down. [No route is given up](bugs/lossy-region-keeps-its-objects.md#what-is-open), and writes can wait for longer than 10 s | Retry under the same key, and bring the store back | `every-route-loses-packets` |
| An edge is cut from an owner, and no relay joins them. If the object's calls take seconds to load their state, that edge [waits for those loads](bugs/insisting-edge-starves-a-slow-loader.md#cost), for up to 30 s | Send its clients to another edge | `SlowLoadTest` demands the wait |
| Only one or two nodes of a large region reach both ends of a cut. The search [gets through 27 of each region in 10 s](bugs/search-misses-the-only-relay.md#what-is-open), and then through 45 a minute | Mend the cut, or send clients to another edge | `RelayChoiceTest` |
| A node is lost while a survivor's syncs take a second or more. The failover is [a chain of slow commits](bugs/slow-commits-outlast-every-tenancy.md#what-is-open), and took 19 to 26 s with syncs of 1.5 s. With syncs of about 3 s, a shard may not serve at all | Replace the disk, or bring the lost node back | `SlowCommitsTest` |
| A node gets SIGTERM when another has been silent for 7 s or more, and the silent one returns first. Their shards [wait for the stopped node](bugs/stop-during-a-short-pause-stops-every-shard.md#what-is-open) | Start it again, or [`vouch`](../docs/failures.md#two-voters) for its partner | `OrderlyStopTest` |
| A node is restarted by SIGTERM within about 7 s of another's loss. Their shards [wait for the lost node](bugs/stop-during-a-short-pause-stops-every-shard.md#what-is-open) | Bring that one back, or `vouch` | `OrderlyStopTest` |
| `onPresence` calls independently. It then hears of [one socket at a time](presence-as-saved-work.md#what-it-costs), so a crowd's joins are told slowly | Send a message from the hook | `rooms/slow-independent-call-tells-four-joins-at-a-time` |
| A host that other processes starve can be handed a few objects, whose writes waited 18 s in one run | Leave [room](../docs/sizing.md) | `busy-object-goes-to-a-cold-host` |
| A burst of new names reaches a shard that barely carries its steady load. Other new names wait for up to 27 s | Leave [room](../docs/sizing.md) | `stress/one-burst-keeps-a-shard-down`, which shows it only on busy cores |
| An heir that is short of cores [brings the lost objects back late](heirs-by-room.md#results), after 8 to 12 s | Leave [room](../docs/sizing.md) | `full-heir-takes-every-object` |
| On a shared disk that stalls, a cluster with more state than memory can fall behind its load for minutes. [Writes then waited up to 44 s](resident-memory.md#the-full-soak) at p99, and the disk is the likely cause | Give stores a disk of their own | None |
| All nodes restart on busy cores, and their hosts must first load deployed code. Objects [were back after 15 s](last-check-of-0.3.0.md) | Leave [room](../docs/sizing.md) | None |
| A node with one core restarts under a load that nearly fills it. It is [ready only after 15 s](warming-up.md#bounding-the-replay), and clients who come before `/readyz/edge` passes can wait as long again | Give balancers `/readyz/edge` | None |
| A restarted edge that is short of cores can [keep its first clients waiting](declining-later.md#coming-back) for 6 s. After a restart of all nodes, some objects start in another region, and go home later | Leave [room](../docs/sizing.md) | None |
| d105f5d5 gave a shard hosts before a partition of the directory had a leader, and a founder of that partition has died. Its names [wait for that store](bugs/store-that-dies-as-it-joins-fails-every-edge.md) | Bring the store back, or found the cluster again | `StuckStoreTest` |
| A cluster that is cold and has too few cores for its ordinary load [keeps a few writes waiting](warming-up.md#what-is-left) for up to 30 s, with or without a flood | Leave [room](../docs/sizing.md) | `cold-cluster-keeps-writes-waiting` |
| A stranger floods a node that has all roles and too few cores with unread HTTP/2 streams. It [can lose its leases](bugs/unread-http2-starves-an-edge.md#what-is-open), and some writes wait up to 12 s | Run public edges as nodes of their own, and leave [room](../docs/sizing.md) | `unread-http2-costs-a-node-its-leases`, which shows it only now and then |
| A client that may write sends many Yjs rooms at once edits with tens of thousands of tiny structs. [Other writes on a small host wait](bugs/dense-yjs-update-ends-a-host.md#what-is-open) for 3 to 10 s, and for over 20 s if other programs fill its cores | Limit writers' scopes, or set `--max-rate-per-caller` | `writer-slows-a-host-with-dense-yjs-edits` and `writer-fills-a-host-round-the-limit-on-yjs-structs`, which pass on four cores of their own |
| During a flood of slow calls over HTTPS, other objects took no write for up to 18 s, and answers came after 16 s. The recorder was itself 3 to 5 s late, which is [very probably the cause](outside-runs.md#runs-of-cc52515e) | Leave [room](../docs/sizing.md), and retry under the same key | None. Runs 61, 65 and 68 of the check from outside showed it |
| A restarted HTTPS edge that is short of cores passes `/readyz/edge` while hundreds of connections still wait. If a call's object fails over just then, its [answer can take 18 s](outside-runs.md#runs-of-cc52515e) | Keep clients from an edge until it is ready, and retry under the same key | None. Runs 65 and 94 of the check from outside showed it |
| A stranger floods an edge over thousands of HTTP/2 connections, and reads its answers. An honest HTTP/2 connection with many calls [can fall behind](bugs/stranger-who-sends-ahead-stalls-http2.md#what-is-open) until the attack ends | Use HTTP/1.1, or limit each address's connections at a proxy | `Http2ConnectionTest` |
| A shard is founded, or a host restarts after a deploy, while the shard of `.code/registry` is down. It [waits for that shard](../docs/internals/code.md#deploys) | Bring that shard back first | `DeploymentFenceTest` demands the wait |
| A call that is [like a flood in its method, cost and rhythm](bugs/flood-starves-other-objects.md#what-is-open) is refused with that flood | Set `--max-rate-per-caller` | `CostlyMethodsTest` |

## Other broken promises

| What you would see | What to do | Test |
|---|---|---|
| A read with an idempotency key [settles the home](bugs/read-of-an-unused-name-fixes-its-home.md) of a name that was never written, so its first write's `Tenure-Home` is ignored | Read with `GET`, or [move it](../docs/moves.md) | `UnwrittenNameTest` |
| A small request over HTTP/2 [costs an edge two to four times as much](from-socket-to-call.md) as over HTTP/1.1 | Have a proxy speak HTTP/1.1 to busy edges | None |
| A new [site](../docs/sites.md) takes calls before it is ready, or while the coordinators are down. Its new names get their homes in the first region of the alphabet | Give balancers `/readyz`, or send `Tenure-Home` | None |
| The first write to a new name from a site takes three round trips to its region | Allow for that time | None |
| After a gateway's fault, a room whose object sends to particular sockets stays on its fallback way until it subscribes again | Nothing: only packets are wasted | None |
| A burst of raw messages that change nothing, but go to other clients, [costs two commits](raw-sockets.md#what-else-was-considered). A failover or move closes the room's sockets until up to a minute after it | Reconnect | `RawSocketsTest` |
| Our clients' `fetch` and `request` wait for the whole body of a [streamed response](../docs/http.md#streams) | Read it with a plain HTTP client | None |
| Under heavy contention, a call [times out without any fault](bugs/call-between-busy-objects-times-out.md), behind transactions that wait or start again | Retry under the same key | `BankStormTest` |
| Migrations that write over 32 MiB to an empty database, or outlast a turn there, [fail every new object](bugs/large-migration-shuts-out-new-objects.md#what-is-open) | Load such data in several turns | `SqlMigrationTest` |
| A Yjs document [takes no offline edit](bugs/yjs-limits-on-deletions-and-offline-edits.md#what-is-open) of over 32 MiB | Copy the content into a new room | `YjsSocketTest` |
| A deleted Yjs room [refuses every document](../docs/yjs.md#deleting-a-room) that shares a `clientID` with the deleted one, as one from the same prepared template does | Use another room name | `YjsSocketTest` |
| A delayed call [can run after its 504](bugs/dropped-call-runs-later.md#what-is-left) if its host's wall clock is behind by about that delay, and no earlier call has shown its edge so. The 504 says `applied: "unknown"` | Retry under the same key | `DeadlineTest` |
| Several turns at once write hundreds of thousands of small entries each. [Their shard's other writes wait](bugs/turn-with-many-small-writes-ends-a-tenancy.md#what-is-open) for up to 12 s, and with too few cores their host loses its tenancy | Write such data in several calls | `turn-with-many-small-writes-ends-a-tenancy` |
| With four regions or more, a region has the second replicas of those that are nearest to it, so stores in different regions [can differ in size](splitting-in-rounds.md#stores-of-different-regions) | Give that region more stores | `PlannerTest` |
| A turn of over 1.5 s makes a transfer start again. Each transfer of 512 MiB [reads its source's whole table](splitting-in-rounds.md#what-is-left), so a shard with tens of GiB of small objects sheds them slowly | Grow before shards are that large | `TransferWaitsTest` |
| A TypeScript turn that calls `openSockets()` [costs three times](../docs/raw-sockets.md#speed) as much as one that emits | Use `emit` where clients allow that | None |
| A large direct message or raw broadcast goes to a gateway [once for each lane behind it](gateways.md#a-testers-runs). Beyond 128 MiB in all, that gateway's rooms subscribe again, and their raw sockets close | Emit large data as an event | None |
| A constructor's timer that writes [fails an async read](bugs/constructors-interval-fails-a-read.md) | Call another method first | `module-timers.test.ts` |
| An unnamed call below an alarm gets no answer and is never repeated, so [the alarm keeps its keys](bugs/barred-callee-books-twice.md). This is new since 0.4.0 | Set it for another time, and return | `AlarmsCalleeTest` |
| An alarm from before the upgrade [keeps its keys](bugs/alarm-is-stuck-without-any-fault.md) although its named call has failed, if that callee has made unnamed ones | Set it for another time, and return | `AlarmsCalleeTest` |
| In the tldraw example, a tester's change to 22,000 records or more outlasted its turn, and was sent again until the room was quarantined. Nobody has tried to mend it | Change fewer at once | `kept/tldraw-change-of-many-records-quarantines-the-room` |
| By arithmetic, `CoreProbe` takes a host's own flood for stolen time under a quota below 2/3 of a core, or from 1 to 4/3 | Give hosts whole cores | None |
| A room with raw sockets or `sendTo` [stays at a late gateway](bugs/busy-room-stays-at-a-late-gateway.md) | Drain that gateway | `late-hosts/busy-room-stays-at-a-late-gateway` |
| A restore, and a move or backup of very small rows, [run at only 16 to 31 MiB/s](pipelined-transfer.md#what-limits-the-rate) on four or five shared cores | Allow for that time | None |
| One object's messages need [over 10 s to reach 100,000 others](alarms.md#loads-set-the-pace-of-a-fan-out) | Send from several objects | `OutboxBacklogTest` |
| While its shares keep moving and code keeps being deployed, an object [may follow its callers minutes late](outside-runs.md#the-first-crossed-runs-and-replays) | [Move it](../docs/moves.md) yourself | `RemoteCallersTest` |
| While most of a cluster's nodes are drained at once, some calls [wait for seconds](../BENCHMARKS.md). The cause is not known | Shrink at a quiet time | None. `./tenure bench growth` shows it |
| A cluster that runs TypeScript, and is saturated from its start, [refuses some writes](../docs/typescript.md#speed) as overloaded, where one that runs Java refuses none | Retry under the same key | None |
| A Java handler that answers with 15 MB on a crowded heap of under 512 MiB [may get 500](bugs/hosts-copies-quarantine-an-object.md#what-is-open) | Give hosts more heap | None |
| A turn that calls one SQL object many times [can save up to 22.25 MiB](bugs/erasing-lets-a-callee-exceed-its-limit.md) there, in place of being refused at 16 | Do not rely on it | `SqlErasingCalleeTest` |
| While 1,024 effects compute on one host, [no other starts there](bugs/busy-effects-stop-all-others.md) until one of them ends | Add hosts, or let long computations sleep now and then | `AllCarriersTakenTest` |
| Deleted rows take under about 5% of their shard, or the shard has tens of GiB. Their space [comes back later than in ten minutes](freeing-the-disk.md#limits), since a table is merged only as a whole | Leave [room for a merge](../docs/sizing.md#deleting-frees-the-disk) | `ReclaimerTest` demands the wait |
| RocksDB merges a cleared map's rows while a backup still needs them. A read there is then [not cut into slices](bounded-scans.md#what-is-left), and occupies a reader thread | Wait for the backup to end | `SlicedScanTest` |
| A turn that 0af4bc01 left half done would leave out one of its applied calls and make another. It [fails in every attempt](../docs/messages.md#work-from-an-earlier-release) | Set the alarm to another time, or have the hook return without a new call | `HalfDoneWorkTest` demands the failure |
| An effect that d105f5d5 left pending with a subclass [keeps waiting](bugs/old-effect-with-a-subclass-waits-for-good.md) if two unrelated subclasses have the same members | Deploy a jar that has only one of them | `OutgoingValuesTest`, which passes |

## Waits that cannot be avoided

A quorum with a replica that is far behind on a slow link waits for that link.

| What you would see | What to do | Test |
|---|---|---|
| A survivor that *crashes* within 45 s of a region's loss [waits for that region](bugs/restart-soon-after-a-loss-waits-for-good.md), since it cannot be told from an old disk | Bring the region back, or [`vouch`](../docs/failures.md) | `OldDiskTest` demands the wait |
| A group of two voters [is down](bugs/moving-partition-stops-a-shard.md) if one crashes before the third votes again | Bring that voter back, or `vouch` | `TwoVotersTest` demands the wait |
| An edge's or a host's key can [make `init` refuse](founding.md) by naming another cluster, as an honest survivor of that cluster would. `init` says who called | Revoke its certificate, and restart the seeds | `JoiningTest` demands the refusal |
| A deploy key is removed while a version that it signed still runs. A new host [cannot tell that code from a thief's](bugs/removed-deploy-key-stops-restarted-hosts.md#why-a-new-host-must-wait), and serves nothing | Deploy a jar with the new key to all names | `CodeFollowerTest` demands the refusal |
| Stores that are a quorum restart together, while the third replica or the coordinators are down. They [wait for those](bugs/two-old-disks-erase-the-third.md), since any of their disks may be old | Restart one region at a time, or `vouch` | `ForgetfulQuorumTest` demands the wait |
