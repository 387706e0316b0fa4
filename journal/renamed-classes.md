# Renamed classes

The server's packages were split to show a request's path, and classes with invented names took the field's own words.
Older journal entries use the old names. This table leads from those to the present ones.

| Was | Is |
|---|---|
| the package `store.kv` | `kv` |
| the package `raft.api` | `group` |
| `host.Request`, `host.HostContext`, `host.lease.Tenancy`, `host.code.DeploymentFence` | `host.object` |
| `host.lease.ShardClient` and the classes that release objects | `host.shard` |
| `host.object.Turn`, `host.TurnPlan`, `host.Messaging` | `host.turn` |
| `host.object.Trials` | `host.trial` |
| `edge.http.Yjs*` | `edge.yjs` |
| `edge.http.Holding`, `ReadThrottle` and the other meters | `edge.metering` |
| `app.Appetite` | `runtime.sandbox.AllocationMonitor` |
| `app.Heap` | `runtime.sandbox.HeapMonitor` |
| `app.Misfit` | `runtime.binding.ArgumentMismatch` |
| `app.Codec`, `app.Shortcut` | `runtime.binding.JsonEncoder` and `runtime.values.ValueCodec` |
| `app.Turn` | `runtime.scheduling.TurnExecution` |
| `cluster.Asker` | `cluster.GroupClient` |
| `coordinator.Desk` | `coordinator.membership.OperatorRequests` |
| `coordinator.Relief` | `coordinator.placement.Evacuation` |
| `coordinator.Stalls` | `coordinator.placement.StalledMoves` |
| `coordinator.Traffic` | `coordinator.placement.ShardTraffic` |
| `edge.Attendance` | `edge.rooms.EdgePresence` |
| `edge.Calls` | `edge.routing.OpenCalls` |
| `edge.Door` | `edge.admission.AdmissionController` |
| `edge.Feed` | `edge.rooms.EventFeed` |
| `edge.Journey` | `edge.routing.RoutedCall` |
| `edge.Leeway` | `edge.admission.QueueTolerance` |
| `edge.Patience` | `edge.admission.ReadDelayLimit` |
| `edge.Pending` | `edge.routing.PendingCall` |
| `edge.Pulse` | `edge.routing.HostFailureDetector` |
| `edge.Rests` | `edge.admission.RetryPacer` |
| `edge.Seat` | `edge.rooms.RoomMember` |
| `edge.Shares` | `edge.admission.FairShares` |
| `edge.Stranding` | `edge.rooms.UnreachableOwnerDetector` |
| `edge.Window` | `edge.admission.ConcurrencyWindow` |
| `host.Admission` | `host.HostAdmission` |
| `host.Audience` | `host.rooms.HostPresence` |
| `host.Line` | `host.object.IntrusiveList` |
| `host.Relief` | `host.commit.BatchBackoff` |
| `host.Residence` | `host.lease.ShardClient` |
| `host.Rhythm` | `host.commit.BatchClock` |
| `host.Roll` | `host.rooms.PresenceHook` |
| `host.Runner` | `host.object.TurnRunner` |
| `host.Shared` | `host.HostContext` |
| `host.Shedding` | `host.lease.Rebalancer` |
| `host.Stretch` | `host.state.CachedRange` |
| `host.Sweep` | `host.lease.IdleSweep` |
| `host.Switchboard` | `host.HostDispatcher` |
| `host.Tempo` | `host.rooms.EventRateLimiter` |
| `http.Curfew` | `edge.http.ConnectionDrainer` |
| `http.Response` | `edge.http.EncodedResponse` |
| `http.Spread` | `loop.LoadSpreader` |
| `net.Incumbency` | `net.IncarnationGuard` |
| `net.Napper` | `net.PollCoalescer` |
| `replication.Calls` | `raft.jraft.RaftCalls` |
| `replication.Contact` | `raft.election.CheckQuorum` |
| `replication.Fuse` | `raft.FailureLatch` |
| `replication.Leadership` | `raft.LeaderDuties` |
| `replication.Member` | `raft.RunningReplica` |
| `replication.Records` | `raft.log.LogRecords` |
| `replication.Seat` | `raft.ReplicaContext` |
| `replication.Shared` | `raft.NodeResources` |
| `replication.Shredder` | `raft.log.GradualDeleter` |
| `replication.Stagger` | `raft.election.ElectionTimer` |
| `replication.Syncs` | `raft.log.GroupCommit` |
| `replication.Teaching` | `raft.LearnerReplication` |
| `replication.Transfers` | `raft.snapshot.CheckpointTransfers` |
| `storage.Intake` | `store.shard.ProposalBatcher` |
