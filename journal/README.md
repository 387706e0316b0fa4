# The journal

Each file here says why a part of Tenure is built as it is: the problem, the options that were tried, and the choice.
The accounts of single bugs are in [bugs/](bugs).

- [What a call costs its host](a-call-at-the-host.md)
- [A call's way from the socket to its turn and back](a-calls-way.md)
- [A large stack for SQL that uses JSON](a-large-stack-for-json.md)
- [A rush: storing flat out, and a thousand nodes at once](a-rush.md)
- [A small, quick start](a-small-start.md)
- [Admitted bugs of calls, presence and keys](admitted-calls.md)
- [Finds and leads from the third tests of the operator's tools and of the clients](admitted-finds.md)
- [The admitted items on object code and hosts](admitted-hold.md)
- [Admitted wrong answers of upgrades and moves](admitted-keys.md)
- [Leads from the tests of the runbook and of the second record](admitted-leads.md)
- [Overload, planned moves and failovers at peak](admitted-outages.md)
- [Admitted faults of recovery and of small heaps](admitted-recovery.md)
- [Open bugs that had no test](admitted-strict.md)
- [What the documents admitted about values, SQL, TypeScript, Yjs and presence](admitted-values.md)
- [Waits for an operator, and lesser broken promises](admitted-waits.md)
- [Alarms](alarms.md)
- [Applying the log](applying.md)
- [Maven artifacts without a registry](artifacts.md)
- [A call is part of its turn](atomic-calls.md)
- [The keys of independent calls and of callees](chained-keys.md)
- [Backups](backups.md)
- [The baseline, as first measured](baseline.md)
- [When a batch leaves](batching.md)
- [The benchmarks of 0.3.0](benchmarks-of-0.3.0.md)
- [The benchmarks until 0.2.0](benchmarks-until-0.2.0.md)
- [The loads beside `peak`](beside-the-peak.md)
- [Messages and calls between objects](between-objects.md)
- [Big rooms](big-rooms.md)
- [No read may stop a shard](bounded-scans.md)
- [Bytes and compression are the edge's business](bytes-and-compression.md)
- [Bounding bytes for each process](bytes-per-process.md)
- [Cancelling an effect marks its row](cancelling-effects.md)
- [Checking atomic calls](checking-atomic-calls.md)
- [Checks that could not fail](checks-that-could-not-fail.md)
- [Clients are told the truth by default](clients-are-told-the-truth.md)
- [Clients](clients.md)
- [The clock of a retry](clock-of-a-retry.md)
- [A cold JVM under a sudden load](cold-jvms.md)
- [Cold starts](cold-starts.md)
- [A cold turn waits for its loads](cold-turns.md)
- [The garbage collector](collector.md)
- [Compiling beside calls](compiling-beside-calls.md)
- [The console](console.md)
- [What the changes of 0.2.0 cost `peak`](cost-of-0.2.0.md)
- [What 0.3.0 does for the main job](cost-of-0.3.0.md)
- [What the fixes since 0.3.0 cost](cost-of-the-fixes.md)
- [CPU for a request at moderate load](cpu-per-request.md)
- [Dead letters](dead-letters.md)
- [Declared defaults](declared-defaults.md)
- [Declining later, and the seconds of a region's loss](declining-later.md)
- [Flat calls, and the edge's tables](flat-calls.md)
- [A call's way inside the host](flat-turns.md)
- [From a client's socket to its call, and back](from-socket-to-call.md)
- [Giving way to a failover](giving-way.md)
- [Decoding commits](decoding-commits.md)
- [What became of the defect scripts](defect-scripts.md)
- [Deleting and listing objects, and counting a map](deleting-and-listing.md)
- [Rehearsing the runbook](deployment.md)
- [Deploys](deploys.md)
- [Routing round partial partitions](detours.md)
- [The directory](directory.md)
- [Finding where a follower's log diverges](divergent-logs.md)
- [Earlier runs](earlier-runs.md)
- [The edge's speed](edge-speed.md)
- [Effects that keep their progress](effect-steps.md)
- [Effects on the outside world](effects.md)
- [The engine: JRaft on our transport](engine.md)
- [Cheaper entries where the replicas are near](entries-without-distance.md)
- [Keeping key results out of compaction](expiring-rows.md)
- [A failover at full size](failover-at-full-size.md)
- [Failover time](failover-time.md)
- [The runs behind the figures of 0.3.0](figures-of-0.3.0.md)
- [Finding an object from 300 edges](finding-objects.md)
- [The first five minutes](first-five-minutes.md)
- [Flat commits, and applying them in place](flat-commits.md)
- [Homes that follow their callers](following-callers.md)
- [Foreign web pages](foreign-pages.md)
- [One format for a cluster, raised in two steps](formats.md)
- [Only an operator founds a cluster, and names the stores that a vouch gives up](founding.md)
- [Freeing the disk after a deletion](freeing-the-disk.md)
- [Full links between regions](full-links.md)
- [The full size again](full-size-again.md)
- [Full survivors](full-survivors.md)
- [Gateways](gateways.md)
- [Telling a getter's result from a member](getters-in-json.md)
- [Growing from three nodes to a thousand](growing.md)
- [Sharing a loss by the survivors' room](heirs-by-room.md)
- [A host's speed and memory](host-speed.md)
- [Hosts beside their leader, or apart](hosts-and-stores.md)
- [An HTTP request is an ordinary call](http-handlers.md)
- [The heap's memory, early and in huge pages](huge-pages.md)
- [Idempotency](idempotency.md)
- [What an idle cluster costs](idle-cost.md)
- [The smallest mark for an opaque key](key-marks.md)
- [Readiness and rollouts on Kubernetes](kubernetes.md)
- [More state than memory](large-state.md)
- [The last storms before 0.3.0](last-check-of-0.3.0.md)
- [Moving objects by measured lateness](lateness.md)
- [The host's packages are layers](layers-of-the-host.md)
- [Leading a shard at its refuge](leads-at-the-refuge.md)
- [Leases by share](leases-by-share.md)
- [Leases](leases.md)
- [Nodes that leave](leaving.md)
- [Libraries in an application](libraries.md)
- [What a light load costs](light-loads.md)
- [What a log entry costs](log.md)
- [Loading a cluster from many machines](many-generators.md)
- [0.3.0 on many machines](many-machines-0.3.0.md)
- [Many machines](many-machines.md)
- [Measuring](measuring.md)
- [Memory and quarantine](memory-and-quarantine.md)
- [Holding back what has ended a host](holding-back.md)
- [Who waits on a late host](late-hosts.md)
- [Cold hosts on small nodes](cold-hosts.md)
- [Cold code on small nodes](cold-code.md)
- [Merging a table's files](merging-tables.md)
- [Moving objects between shards](moving-objects.md)
- [Moving shares between shards](moving-shares.md)
- [Jurisdictions](jurisdictions.md)
- [Erasure](erasure.md)
- [Figures of single features](figures-of-features.md)
- [One mechanism for restores, the feed and exports](history.md)
- [HTTP/2 at the price of HTTP/1.1](http2.md)
- [Named independent calls](named-calls.md)
- [The new data path: layouts, buffers and threads](new-data-path.md)
- [The first write to a new name](new-names.md)
- [One log for a node's syncs](node-log.md)
- [Noticing a failure sooner](noticing-sooner.md)
- [Old and empty disks](old-and-empty-disks.md)
- [Large and old data, measured again at 0.3.0](old-data-at-0.3.0.md)
- [Keys that the first format left](old-keys.md)
- [A node on one core](one-core.md)
- [One loop for each core, and fewer wake-ups](one-loop-per-core.md)
- [One model of flow](one-model-of-flow.md)
- [One serving loop, and one rule for company](one-serving-loop.md)
- [Where a call waits for company](one-wait-for-company.md)
- [One wait for company in a commit](one-wait-in-a-commit.md)
- [Runs of the check from outside](outside-runs.md)
- [One window](one-window.md)
- [Overload](overload.md)
- [An overwritten log](overwritten-log.md)
- [Pacing takeovers](pacing-takeovers.md)
- [Where packets are the cost](packets.md)
- [Admitting sockets, and sending to one](particular-sockets.md)
- [Reading and writing past the pipeline](past-the-pipeline.md)
- [Measuring the peers](peers.md)
- [Keeping many pages on their way](pipelined-transfer.md)
- [Where replicas and objects go](placement.md)
- [A change of presence that fails is saved work](presence-as-saved-work.md)
- [The owner rings near alarms itself](punctual-alarms.md)
- [SQL for query builders](query-builders.md)
- [A Raft core of our own](raft-core.md)
- [A random id is a keyed hash of its turn's key](random-ids.md)
- [Raw sockets, and instances that are kept](raw-sockets.md)
- [Kept instances, rollbacks and strangers' keys](kept-instances-and-keys.md)
- [Reading the tables less](reading-tables-less.md)
- [The history against a real S3 server](real-s3-server.md)
- [Recorded shapes](recorded-shapes.md)
- [Refilling a replica](refilling.md)
- [Renamed classes](renamed-classes.md)
- [Debugging and repairing one object](repairing-one-object.md)
- [Repeated options](repeated-options.md)
- [Replica identities, and changes of voters](replica-identities.md)
- [One loop for links and Raft, and shared threads for the machines](replication-loop.md)
- [Why resident memory rose in a soak](resident-memory.md)
- [A review of refuges, leeway and pings](review-of-failover.md)
- [A review of where the new features meet](review-of-features.md)
- [A review of growing and shrinking](review-of-growing.md)
- [A review of the faster call path](review-of-the-call-path.md)
- [An older jar reads a newer jar's values](rollbacks.md)
- [A rolling restart under load](rolling-restarts.md)
- [The round that halves the cost of a request](round-of-0.4.0.md)
- [The bug round after 0.4.0](round.md)
- [Recorded SQL migrations](recorded-migrations.md)
- [The archive belongs to the cluster](the-archive-belongs-to-the-cluster.md)
- [One JSON form for stored values](values-as-json.md)
- [An edge or a host shows that it has an admin token](warrants.md)
- [Routing by share, and the planner that moves shares](routing-by-share.md)
- [Running object code](running-object-code.md)
- [Reads from the last saved state](saved-reads.md)
- [Saying what is down](saying-what-is-down.md)
- [Testing replication under seeded schedules](schedules.md)
- [Objects that have two copies already](second-copies.md)
- [Security at the edge](security-at-the-edge.md)
- [Security between nodes](security-between-nodes.md)
- [Shares as the unit of leases and of placement](shares-as-the-unit.md)
- [Any awake thread runs any ready loop](sharing-threads.md)
- [Sites are not regions](sites.md)
- [A slow host costs no more than a dead one](slow-hosts.md)
- [A slow leader hands over](slow-leaders.md)
- [Sockets behind proxies, and the client under bundlers](sockets-behind-proxies.md)
- [Sockets through a failover](sockets-through-failover.md)
- [Writing sorted runs straight into table files](sorted-runs.md)
- [Speed beside 0.4.0, on one machine](speed-beside-0.4.0.md)
- [Splitting and merging shards in rounds](splitting-in-rounds.md)
- [A SQLite database for every object](sql.md)
- [Stalls](stalls.md)
- [Standing heirs](standing-heirs.md)
- [An upgrade that stops the cluster](stopping-to-upgrade.md)
- [What the stores cost, and where a commit waits](store-costs.md)
- [Values that come back as they were written](stored-values.md)
- [Streamed responses](streamed-responses.md)
- [Sweeping SQL pages](sweeping-sql-pages.md)
- [Metrics by method, traces and logs](telemetry.md)
- [The time that the tests take, and the quick tier](test-suite.md)
- [The server's modules](modules.md)
- [The path from a socket to its turn](the-edges-path.md)
- [The map, and whatever else grew with the square of the cluster](the-map.md)
- [The seconds after a loss](the-seconds-after-a-loss.md)
- [The tail at `peak`, and the cost of an entry](the-tail-at-peak.md)
- [The peak through 300 sites](three-hundred-sites.md)
- [Why shares moved in a level cluster](level-shares.md)
- [A host's loops take their turns in a row](loops-in-a-row.md)
- [The open bugs, with their causes and tests](open-bugs.md)
- [Tokens of identity providers](tokens-of-providers.md)
- [Two processes with one id](two-processes-one-id.md)
- [Two voters while a region is away](two-voters.md)
- [Work that never ran, and classes that differ from their manifests](typescript-unrun-work-and-loaded-classes.md)
- [Objects in TypeScript](typescript.md)
- [A cheaper turn: rows that are returned unread](unread-rows.md)
- [A cluster of d105f5d5 can be upgraded, and its backups restored](upgrade-from-d105f5d5.md)
- [Waiting for admission](waiting-for-admission.md)
- [What a call waits for at its host](waiting-for-memory.md)
- [The waits while a cluster grows](waits-while-growing.md)
- [Warming a node up](warming-up.md)
- [What a takeover costs](what-a-takeover-costs.md)
- [Where the time goes](where-the-time-goes.md)
- [Where a write's wait goes, on real machines](where-the-wait-goes.md)
- [Whose time is a failover at peak?](whose-time.md)
- [Withdrawing a migration](withdrawing-a-migration.md)
- [Four wrong answers](wrong-answers.md)
- [A deleted Yjs room stays deleted](yjs-deletion.md)
- [Yjs rooms of one's own](yjs-rooms.md)
- [Yjs](yjs.md)
