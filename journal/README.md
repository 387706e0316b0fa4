# The journal

Most files here say why a part of Tenure is built as it is. The others each tell of one bug: how it showed, its cause, the fix, what that cost, and the test.
[Earlier bugs](bugs.md) share one file. [The upgrade from d105f5d5](upgrade-from-d105f5d5.md) says what was tried with old data and old nodes.

## The bugs found at d105f5d5 and since

A † marks one of which some part is still among the [known issues](../docs/known-issues.md). That page also has the open bugs that have no file here.

- [Adding a member to a record dropped acknowledged messages](added-member-drops-messages.md) †
- [An alarm took effect on a call that it had taken back](alarm-believes-in-a-call-that-it-took-back.md) †
- [An alarm could not give up once one of its calls had been applied](alarm-cannot-give-up.md) †
- [An alarm was charged with failures although it had never run](alarm-counts-attempts-that-never-ran.md)
- [An alarm that passed `now()` in a call never rang again after a failover](alarm-dies-in-a-failover.md)
- [A move killed an alarm that passed `now()` in a call](alarm-dies-in-a-move.md)
- [An alarm that had thrown once forgot what it had read, and got `key_reused` for good](alarm-forgets-what-it-read.md) †
- [An alarm was told that a call had succeeded, although other arguments had been applied](alarm-is-told-that-other-arguments-were-applied.md) †
- [A failing alarm never sees a change in an object that it has read and then called](alarm-never-sees-its-callee-change.md) †
- [An alarm failed for ever if fresh inputs added a call before an applied one](alarm-never-sees-that-it-may-go-on.md)
- [An alarm or a hook that was tried again after the key window never succeeded](alarm-outlasts-its-calls-key.md)
- [An alarm that collected its callees' rejections never asked them again](alarm-that-collects-failures-never-recovers.md)
- [An alarm that collected two failures gets over neither](alarm-that-collects-two-failures-never-ends.md) †
- [An alarm with two calls could not give up on the second after a timeout](alarm-that-has-booked-cannot-give-up.md)
- [An alarm that had reported a timeout could not give up](alarm-that-reports-a-timeout-cannot-give-up.md) †
- [An alarm that stumbles over a null balance or an empty list fails for ever](alarm-that-stumbles-in-rehearsals-never-ends.md) †
- [An alarm that chose its callee by the clock, and threw, made its call in every attempt](alarm-that-throws-books-in-every-attempt.md)
- [An alarm that used a `BigDecimal`, an enum or an `Optional` never saw that it could go on](alarm-that-uses-a-result-never-goes-on.md) †
- [An alarm that gave up by the machine's clock got `key_reused` for ever](alarm-with-a-deadline-is-taken-for-erratic.md)
- [An HTTP/2 connection stalled, and the cause was in the client](an-http2-connection-stalled.md)
- [A value with `@JsonTypeInfo` lost its name, and a withdrawal was applied as a deposit](annotated-variant-loses-its-name.md) †
- [Another call ran under the key of a turn that was half done](another-call-runs-under-a-half-done-key.md)
- [Some arguments were accepted and arrived changed](argument-arrives-changed.md)
- [An argument that named another variant was silently converted](argument-of-another-variant-is-accepted.md)
- [Arguments of a method that was called by its name got no check](argument-sent-by-name-arrives-changed.md)
- [A socket's calls were judged by a token that it sent after them](auth-frame-overtakes-waiting-calls.md)
- [A backup failed when only one replica was left](backup-fails-with-one-replica-left.md)
- [A client that names no generation can keep a lost history after a restore](bare-client-keeps-a-lost-history.md) †
- [A big room made its edge useless for all other objects](big-room-starves-its-edge.md)
- [A browser's own resend could make the TypeScript client call an applied call "refused"](browser-resend-makes-the-client-say-refused.md) †
- [Effects that computed kept all other effects of their host from starting](busy-effects-stop-all-others.md) †
- [A busy object got one turn in each pass of a slow loop](busy-object-gets-one-turn-in-each-pass.md)
- [A merely busy object stayed limited long after its host had stalled](busy-object-stays-limited-after-a-stall.md)
- [A turn that chose its callee by the clock had its one call applied twice](call-chosen-by-the-clock-applies-twice.md) †
- [The log of a half-done alarm outlives its object's deletion](call-log-outlives-a-deletion.md)
- [A call that had timed out at the output gate ended its host](call-timed-out-at-the-gate-ends-a-host.md)
- [An alarm relied on a call that it had undone through another object](call-undone-through-another-object.md) †
- [A call that passed a set got `key_reused` after a failover](call-with-a-set-dies-in-a-failover.md)
- [A further attempt took its calls to two objects for one call](calls-to-two-objects-are-taken-for-one.md)
- [A cancelled drain started again by itself](cancelled-drain-starts-again.md)
- [The schedules' check of catching up went by a link's present speed](catch-up-check-used-the-present-speed.md)
- [A checkpoint could leave out new key records, so that a repeat applied twice](checkpoint-misses-new-key-records.md)
- [Clearing a map after asking for its size listed an object that had no state](clearing-a-counted-map-revives-an-object.md)
- [An object that cleared many maps cost its host its tenancy](clearing-many-maps-costs-a-host-its-tenancy.md)
- [Clearing many maps held up a host's other objects](clearing-many-maps-stalls-a-host.md)
- [Our own clients missed the reset after a restore](client-misses-the-reset-after-a-restore.md)
- [Both clients' `read` turned null into the text "null"](client-reads-null-as-text.md)
- [A client could read the operators' OpenAPI document](client-reads-the-operators-api-document.md)
- [Neither client checked that an event was the next](clients-do-not-check-event-numbers.md)
- [Over HTTPS, a client that sent close_notify lost the answers that it was owed](close-notify-loses-answers.md)
- [A closed socket stayed in memory, uncounted, until its calls ended](closed-sockets-are-in-no-budget.md)
- [Connections kept memory that nobody counted](connections-keep-uncounted-buffers.md)
- [A folder that was copied file by file stopped its replica](copied-folder-stops-its-replica.md)
- [A stranger stalled an edge with requests that are dear to parse](costly-requests-stall-an-edge.md)
- [A call that had failed with `cycle` was applied afterwards](cycle-call-is-applied-afterwards.md)
- [Damage to an older file hid the sound end of a former log](damaged-older-file-hides-a-former-log.md)
- [A damaged table made a replica discard its sound log](damaged-tables-discard-sound-logs.md) †
- [A `Date` from before year 1 could no longer be read from JSON](date-before-year-one-is-unreadable.md)
- [A region that sends but does not hear gives up its objects sooner](deaf-region-keeps-objects-down.md)
- [Names that an author had declared were refused, and two conversions remained](declared-names-are-refused.md)
- [A socket could get an object's events after the object had been deleted](deleted-events-are-handed-out.md)
- [A reader's Yjs questions ended a host, and quarantined rooms](dense-yjs-update-ends-a-host.md) †
- [A deposed leader answered lookups, listings and reads of state from its old table](deposed-leader-answers-an-operator.md)
- [Anybody on the machine could read the tokens of a secure development cluster](dev-cluster-file-is-readable-by-all.md)
- [A download whose sync had failed was resumed and trusted](download-with-a-failed-sync-is-trusted.md)
- [A draining third replica whose successor had died left two voters](draining-third-leaves-two-voters.md)
- [A call that its edge had given up ran when its paused host woke](dropped-call-runs-later.md) †
- [A claim that had been put off was answered early, and two hosts answered under one epoch](early-answer-to-a-deferred-claim.md)
- [A standby that was founded early restored with lower epochs than the lost cluster's](early-standby-restores-lower-epochs.md)
- [A node that was stopped in its first seconds exited with 143](early-stop-exits-with-143.md)
- [An edge that was cut from a busy owner was never served](edge-cut-from-a-busy-owner.md)
- [One report under an edge's certificate ended every node, and none could start again](edge-key-ends-the-cluster-for-good.md)
- [An edge's key could start a second copy of an object, or put an empty one in its place](edge-key-names-the-wrong-shard.md)
- [An edge's key could raise the failure timers for good](edge-key-raises-the-failure-timers.md)
- [An effect ran with other input than it was given](effect-runs-with-other-input.md)
- [Seeds that had lost their disks founded a second cluster](emptied-coordinators-found-a-second-cluster.md) †
- [After one expired token, a connection's good tokens were refused for as long as somebody forged](expired-token-shuts-out-its-connection.md)
- [Three failed starts set a sound log aside](failed-starts-set-a-sound-log-aside.md)
- [Cancelled calls closed an HTTP/2 connection, with all its other calls](failover-closes-an-http2-connection.md)
- [A failover onto a busy host starved the objects that were not lost](failover-starves-untouched-objects.md)
- [One flipped bit in a MANIFEST hung a replica, and its shard waited for it](flipped-bit-in-a-manifest-stops-a-shard.md)
- [A flood of new names passed for recovery, and shut all other work out](flood-of-new-names-starves-other-objects.md)
- [A flood of slow calls was never shed, and cheap calls of the same method expired behind it](flood-of-slow-calls-is-never-shed.md)
- [A flood of calls of a few milliseconds shut the other objects of its host out](flood-starves-other-objects.md) †
- [A client that flooded its room could dodge its own closeSocket](flooding-client-dodges-its-close.md)
- [Messages that decode but make no sense ended hosts and edges](forged-messages-end-hosts-and-edges.md)
- [A forged outbox head could end a host](forged-outbox-head-ends-a-host.md)
- [Forged tokens and TLS handshakes could keep a loop from its other clients](forged-tokens-and-handshakes-starve-an-edge.md)
- [A stranger's forged tokens shut out the larger calls of known clients](forged-tokens-shut-out-large-calls.md)
- [A former log was not sent to a peer whose log ended just before it](former-log-that-begins-where-a-peers-ends.md) †
- [A new group that restarted before its first entry was copied waited for an operator](founders-wait-for-an-operator.md)
- [A fresh read had an alarm charge a card beside its fallback](fresh-read-pays-beside-the-fallback.md) †
- [An heir that was short of cores took every lost object](full-heir-takes-every-object.md) †
- [A straight pipeline filled its outbox for good](full-outbox-stops-a-pipeline-for-good.md)
- [A leader's pause still prolonged the long tenancy of a dead host](grace-prolongs-a-silent-tenancy.md)
- [Tests of one group depended on when checkpoints were made](group-tests-raced-with-checkpoints.md)
- [Tests of one group stopped a replica before it had saved what they assumed](group-tests-stopped-a-replica-too-early.md)
- [Tests of one group could write to a leader that was handing over](group-tests-wrote-to-a-former-leader.md)
- [A link that passes only small packets gets a detour](half-dead-link-gets-no-detour.md)
- [A hook or an alarm whose call had failed once never succeeded](hook-never-gets-over-a-failed-call.md)
- [One batch under a host's certificate ended a shard for good](host-key-ends-a-shard-for-good.md)
- [One false redirect kept an object from an edge, even after the liar had gone](host-key-keeps-objects-from-an-edge.md)
- [A host's key could start a second copy in a wrong shard, and mislead an edge for good](host-key-writes-in-the-wrong-shard.md)
- [A host could write under a tenancy that another host was about to get](host-key-writes-under-anothers-lease.md)
- [An array of arrays escaped the check on sizes, and halted a node](huge-two-dimensional-array-kills-a-host.md)
- [A connection that its loop had stopped watching was closed when it was needed again](idle-socket-drops-out-of-epoll.md)
- [The groups' inboxes share one budget](inboxes-are-in-no-budget.md)
- [An edge that insisted kept a slowly loading object from serving anybody](insisting-edge-starves-a-slow-loader.md) †
- [An alarm charged both a card that had rejected it and its fallback](invented-null-pays-beside-the-fallback.md)
- [An alarm failed for ever if an earlier call's result named its next callee](invented-result-hides-a-later-call.md)
- [An invented `false` got a sound turn refused](invented-result-refuses-a-sound-turn.md) †
- [The Java client ignored the type arguments of an inherited interface](java-client-ignores-type-arguments.md)
- [The Java client sent half an emoji as "?", and could not read one in a member's name](java-client-mangles-half-an-emoji.md)
- [A Java subscriber that closed its own subscription could make no more calls](java-subscriber-that-reloads-goes-deaf.md)
- [A plain JDK socket got an event with the data of another](jdk-socket-gets-a-wrong-event.md)
- [Json.as dropped the members that its type lacked](json-as-drops-members.md)
- [The Kubernetes manifest had no place for revoked certificates](kubernetes-manifest-has-no-place-for-revocations.md)
- [When every host declined, edges preferred the one that was catching up](last-resort-prefers-a-host-that-is-catching-up.md)
- [A late host kept leases that it could not use](late-host-keeps-leases-it-cannot-use.md)
- [A late retry of a half-done call gets a 500, and not `key_expired`](late-retry-of-a-half-done-call-is-a-500.md) †
- [A route that passes only heartbeats counts as cut](leader-that-cannot-replicate-stays.md)
- [No leader was seen to step down under load alone](leaders-step-down-under-load.md)
- [One frame, or a stranger's handshakes, could fill a node's heap through its link port](link-port-holds-unbounded-memory.md)
- [A listing could omit an object that was moving](listing-omits-a-moving-object.md)
- [A listing omitted the objects of a shard that its edge had not heard of](listing-omits-a-new-shard.md)
- [A stall that had passed left a tenancy of 12 s, so the next crash took too long](long-tenancy-outlasts-a-stall.md)
- [An idle host took a longer way to its quorum for overload](longer-commits-pass-for-overload.md)
- [A route that loses a third of its packets counts as cut](lossy-region-keeps-its-objects.md) †
- [A reader filled a node's heap with the names of JSON members](member-names-fill-the-heap.md)
- [A member with `@JsonMerge` lost an entry of its map](merged-member-drops-a-key.md)
- [A message's argument was changed on its way by its own class](message-arrives-changed-by-its-own-class.md)
- [Waiting messages loaded their rows one at a time, and starved clients' writes](messages-load-their-rows-one-at-a-time.md) †
- [A move over a slow link never ended](move-over-a-slow-link-never-ends.md)
- [A moved object still needed its old shard, in three ways](moved-object-needs-its-old-shard.md)
- [Moving a busy object stopped it for 17 s](moving-a-busy-object-stops-it.md)
- [A group of two voters is down if one dies before the third votes again](moving-partition-stops-a-shard.md) †
- [One argument with nested variants quarantined its object](nested-variants-exhaust-the-heap.md) †
- [A group went on without writes that its newest voter had in the log that it had set aside](new-voters-former-log-is-ignored.md)
- [Nothing measured free disk space](nothing-measures-free-disk-space.md) †
- [An operator could not delete an object whose type the jar had dropped](object-of-a-dropped-type-cannot-be-deleted.md)
- [An old disk without its map overwrote a restored cluster](old-disk-without-its-map-joins-a-restored-cluster.md)
- [An effect that d105f5d5 had saved with a subclass waited for good](old-effect-with-a-subclass-waits-for-good.md) †
- [A newcomer of d105f5d5 with the highest log stops its group](old-newcomer-with-a-tail-stops-a-partition.md) †
- [One old node took over a cluster that awaited a restore](old-node-takes-over-the-new-cluster.md) †
- [An older backup overwrote a newer one, and both succeeded](older-backup-overwrites-a-newer.md)
- [One random Yjs document ended with an author and a visitor differing](one-random-yjs-document-diverged.md)
- [One caught timeout stopped an alarm for good](one-timeout-stops-an-alarm-for-good.md)
- [The limit on connections allowed more than the heap could hold](open-connections-fill-the-heap.md)
- [A key that an operator had used was refused to every caller](operators-key-blocks-a-callers.md)
- [A host took the length of an outage for the length of its queue](outage-passes-for-overload.md)
- [Two replicas that had missed the end of a move deposed every leader](partial-voters-outrun-every-leader.md)
- [A peer with a valid certificate could exhaust a node's memory](peer-fills-a-node-through-its-links.md) †
- [A planted bug counted as caught on any complaint](planted-bug-passed-on-any-complaint.md)
- [A planted bug was caught by only one seed in two hundred](planted-bug-was-caught-by-one-seed.md)
- [The TypeScript client lost a presence that was over the rate](presence-over-the-rate-is-lost.md)
- [A map's put could replace a JSON value that its jar could not read](put-replaces-unread-json.md)
- [A passing quarantine ended a subscription for good](quarantine-ends-a-subscription.md)
- [A call that waited in a flooded object's queue was sent again, and refused with an unknown outcome](queued-call-is-sent-again-and-refused.md)
- [Effects waited behind others that computed, although carriers were free](queued-effects-wait-beside-free-carriers.md)
- [A read of a name that was never written ran beside that name's other turns](read-of-a-new-name-runs-a-second-copy.md)
- [A read gave a `Json` parameter the number 7 for the string "7"](read-turns-a-string-into-a-number.md)
- [A token that may only read could fill the stores' disks](reader-fills-the-stores-disks.md) †
- [A token that may only read could freeze an edge with Yjs frames](reader-freezes-an-edge-with-yjs-frames.md)
- [A reader ended an edge with empty frames](reader-kills-an-edge-with-empty-frames.md)
- [A token that may only read could end a node with large `auth` frames](reader-kills-an-edge-with-large-auth-frames.md)
- [A reader ended an edge with long URLs](reader-kills-an-edge-with-long-urls.md)
- [A reader's calls on an unused name were applied out of order](readers-calls-apply-out-of-order.md)
- [A reader's socket that later wrote lost its `Tenure-Home`](readers-socket-forgets-its-home.md)
- [`onConnect` ran twice for a reader's socket](readers-socket-is-admitted-twice.md)
- [A page could read from a node by DNS rebinding](rebound-page-can-read.md)
- [A test of refilling counted pieces that a stopped replica had asked for](refill-test-counted-old-pieces.md)
- [A replica that crashed just after it had caught up still counted as emptied](refilled-replica-still-counts-as-emptied.md)
- [An argument that its own constructor refused stopped its channel for a day](refused-argument-waits-for-another-jar.md)
- [A client was told `applied: "no"` although its call had changed another object](refused-call-has-charged-another-object.md)
- [A refused message with awkward arguments never came back, and blocked all later ones](refused-message-never-comes-back.md)
- [A socket's refused retry lets another call take the key of a half-done turn](refused-retry-frees-a-half-done-key.md)
- [A writer's socket that was refused created the object, in the wrong region](refused-socket-creates-an-object.md)
- [A call that is refused as a substitute is sent by the next attempt](refused-substitute-is-sent-next-time.md) †
- [A refused upload was reset if its rest took over 5 s](refused-upload-is-reset.md)
- [A rehearsal believed an old read of an object that it had just changed](rehearsal-believes-an-old-read.md)
- [A rejection with deeply nested data halted every host that took over its sender](rejection-of-a-message-ends-every-host.md)
- [After a variant was renamed, `onUndelivered` could not read a waiting message](renamed-variant-blocks-a-refund.md)
- [A host with another jar refused the repeat of a call that had been applied](repeat-is-denied-by-another-jar.md)
- [Replacing the replicator of a newcomer stopped a change of voters for good](replaced-replicator.md)
- [A replaced store woke beside a restarted peer, and forked its shard](replaced-store-wakes-and-forks-a-shard.md)
- [A leader that is still applying its log makes way for a replica that has finished](replaying-replica-is-elected.md)
- [After a false `vouch`, replicas differed and nothing noticed](replicas-differ-after-a-false-vouch.md)
- [A test of a newcomer depended on how fast checkpoints were made](replication-tests-that-could-fail-by-chance.md)
- [After a restart on other ports, one node and its peers did not hear each other](restart-on-other-ports-leaves-a-node-unheard.md)
- [A survivor that was restarted soon after a region's loss waited for that region](restart-soon-after-a-loss-waits-for-good.md) †
- [A restarted host was given objects while its node was still applying its logs](restarted-host-is-chosen-too-early.md)
- [A restarted leader with a long log never committed](restarted-leader-never-commits.md)
- [`restore` did not wait for a cluster that was starting](restore-does-not-wait-for-its-cluster.md)
- [After a restore, an alarm's calls were applied a second time](restore-doubles-an-alarms-call.md)
- [After a move and a restore, a retry could say `applied: "no"` although its first attempt had called another object](restore-forgets-an-unfinished-call.md)
- [A restore dropped results that were well within their window](restore-forgets-fresh-results.md)
- [A restore of several very large results failed over a slow link](restore-of-large-results-drops-its-uploads.md)
- [A result lost or changed a member of an unusual class](result-loses-a-member.md) †
- [The results of one object's effects ended one host after another](results-of-effects-fill-every-host.md)
- [Sockets that resumed and hung up ended their edge](resuming-sockets-that-hang-up-kill-an-edge.md)
- [An alarm that pays a fallback and then throws the rejection pays both](rethrown-rejection-pays-beside-the-fallback.md) †
- [Three retried keys stopped all loads of a tenancy](retried-keys-stop-all-loads.md)
- [A retry failed because a member that had been served had left](retry-fails-because-a-member-left.md)
- [Links send no packet that is larger than a hello](route-that-drops-only-jumbo-frames.md) †
- [A schedule replays on any number of processors, but not every time](schedule-does-not-always-replay.md)
- [A schedule ran out of open files](schedule-runs-out-of-open-files.md)
- [The schedules report no progress while a checkpoint crosses a slow link](schedules-allow-no-time-for-a-large-checkpoint.md)
- [The schedules had short logs, and no operator who vouches for a restart](schedules-had-short-logs-and-no-vouch.md)
- [The schedules reported lost writes in groups that nobody could have used](schedules-judged-groups-that-nobody-could-use.md)
- [The schedules no longer played a node's hand-over on SIGTERM](schedules-skip-the-hand-over.md)
- [The search for a relay could miss the only one](search-misses-the-only-relay.md) †
- [A second restore did nothing, and said "Restored"](second-restore-claims-success.md)
- [A group went on without writes that a replica still had in the log that it had set aside](set-aside-log-is-ignored-beside-an-old-disk.md)
- [A sublist, a part of a sorted set and a shared JSON node came back as copies](shared-parts-come-back-unconnected.md)
- [Shedding slow sockets overflowed the stack, and left some deaf](shedding-slow-sockets-leaves-some-deaf.md)
- [Without a UTF-8 locale, `./tenure call` wrote to another object and exited with 0](shell-call-without-a-locale-reaches-another-object.md)
- [With certificates, a silent partition held up the new names of the others](silent-partition-holds-up-other-names.md)
- [A turn that had only asked for a map's size could not call a method that writes](size-of-a-map-forbids-calls.md)
- [Asking for a map's size brought a deleted object back into the listing](size-of-a-map-revives-an-object.md)
- [An alarm that was too slow to finish made its object refuse writes for good](slow-alarm-stops-all-writes.md) †
- [An owner whose clock was behind stopped the alarms of all other hosts](slow-clock-stops-a-shards-alarms.md)
- [A shard whose commits took as long as a tenancy served nobody](slow-commits-outlast-every-tenancy.md) †
- [No leader was elected while one survivor had a slow disk](slow-disk-blocks-elections.md)
- [Slow turns with large results ran a host out of memory](slow-large-results-end-a-host.md)
- [Slow readers of one large Yjs document held up the loads of all others](slow-yjs-readers-hold-up-other-documents.md)
- [After a power loss, a shard serves as soon as any replica has applied its log](slowest-replica-is-elected-after-a-power-loss.md)
- [A probe's answer is no larger than the probe](small-probe-gets-a-large-answer.md)
- [A socket that had named an unknown region created its object in another](socket-with-an-unknown-home-creates-an-object.md)
- [Sockets stayed open and silent while their edge was cut off](sockets-stay-silent-on-a-cut-off-edge.md)
- [A host calls itself deaf only while its present questions go unanswered](sound-host-says-that-it-is-deaf.md)
- [A stack overflow in one type broke a shared class for all](stack-overflow-breaks-other-types-for-good.md)
- [Two voters that waited for the third's log did not say so](status-does-not-name-the-third.md)
- [`status` said ok although no node was a host any more](status-overlooks-a-cluster-without-hosts.md)
- [`status` said that nothing was wrong when every edge was drained](status-overlooks-drained-edges.md)
- [`status` overstated an outage after hosts were removed](status-overstates-an-outage-after-a-removal.md)
- [An orderly stop during another node's short pause stopped every shard](stop-during-a-short-pause-stops-every-shard.md) †
- [A stopped turn left a class unusable until the host restarted](stopped-turn-breaks-its-type-for-good.md)
- [A stopped turn never gave back what it had borrowed](stopped-turn-gets-others-quarantined.md)
- [A stopping edge cut off its HTTP/2 calls](stopping-edge-drops-http2-calls.md)
- [A store that died as it joined took every edge out of service](store-that-dies-as-it-joins-fails-every-edge.md) †
- [A store that was restarted without its role kept its seats for good](store-that-gives-up-its-role-keeps-its-seats.md)
- [A living store with a failed disk was never replaced, not even by a drain](store-with-a-failed-disk-is-never-replaced.md)
- [A stranger ended or froze a node by sending requests ahead](stranger-kills-a-node-by-sending-ahead.md)
- [A stranger ended a node over HTTP/2](stranger-kills-a-node-over-http2.md)
- [A stranger ended a node with a dozen connections](stranger-kills-a-node-with-a-few-connections.md)
- [A stranger who sends requests ahead stalls an honest HTTP/2 connection](stranger-who-sends-ahead-stalls-http2.md) †
- [Reads that would not stop could end one node after another](stuck-reads-end-node-after-node.md)
- [Turns that would not stop shut all objects out of their method](stuck-turns-fill-a-lane.md)
- [A subscription ended for good if its token expired on its way](subscription-ends-when-a-token-expires-on-its-way.md)
- [A new id at a dead node's address kept objects out of reach](successor-at-a-dead-nodes-address.md)
- [An owner whose machine was suspended answered stale reads](suspended-owner-answers-a-stale-read.md)
- [System tests of faults waited 90 s for most calls](system-tests-waited-90-seconds.md)
- [The JUnit extension applied an alarm's call once for each attempt](test-kit-answers-otherwise-than-a-cluster.md) †
- [The JUnit kit kept a deleted object's instance](test-kit-keeps-a-deleted-objects-instance.md)
- [The third member of a forgetful pair stood without leaving its term behind](third-stands-without-leaving-a-trace.md)
- [A third replica that was behind could still let two forgetful voters go on](third-that-is-behind-in-three-more-ways.md)
- [A third replica that was behind let two forgetful voters go on, and writes were lost](third-that-is-behind-opens-two-forgetful-voters.md)
- [Torture did not demand the 10 s after restarts or in one-way cuts](torture-excused-restarts-and-one-way-cuts.md)
- [Torture fell back to plain names without a word](torture-fell-back-to-plain-names.md)
- [A turn that had cancelled after a timeout was told of success in its next attempt](turn-forgets-that-it-cancelled.md)
- [A turn that left out its call when it ran again succeeded](turn-that-drops-its-call-succeeds.md)
- [Turns with very many small writes cost their host its tenancy](turn-with-many-small-writes-ends-a-tenancy.md) †
- [A retry was applied twice while tokens were turned on or off](turning-tokens-on-doubles-a-retry.md) †
- [A second process under one id ended both, even with no partition](twin-reaches-a-node-without-a-link.md) †
- [On an S3 store without conditional puts, two backups could replace each other](two-backups-end-in-the-same-moment.md)
- [Two stores that started without their volumes elected a third that was behind](two-missing-volumes-roll-a-shard-back.md)
- [Two old disks from a time of two voters overwrote the third replica](two-old-disks-erase-the-third.md) †
- [Two partial voters spoil each other's elections](two-partial-voters-depose-each-other.md) †
- [Two retired replicas and a stale third elected a second leader](two-retired-replicas-fork-a-shard.md)
- [Two voters ignored a third replica that had every write](two-voters-ignore-a-third-that-has-every-write.md)
- [The TypeScript client sent NaN and the infinities as null, and a Map as an empty object](typescript-client-sends-infinity-as-null.md)
- [A TypeScript subscriber on a slow link never got past a large event](typescript-subscriber-never-gets-past-a-large-event.md)
- [A TypeScript subscription that was refused for good retried for ever](typescript-subscription-hides-a-lasting-refusal.md)
- [An undoing call that had timed out had no footprint](undoing-call-that-timed-out-has-no-footprint.md)
- [A stranger's unread HTTP/2 streams starved an edge's honest clients](unread-http2-starves-an-edge.md) †
- [An alarm that d105f5d5 had left half done never took effect after a restore](upgrade-by-restore-strands-an-alarm.md) †
- [In a rolling upgrade with tokens, a retried `DELETE` applied twice](upgrade-doubles-an-operators-delete.md)
- [With certificates, an upgraded store served no new name](upgraded-store-creates-no-names.md)
- [A pattern, a shared wrapped list and a JSON tree came back with another meaning](value-changes-its-meaning.md)
- [A stored subclass of a map changed at every read](value-is-changed-by-its-own-put.md)
- [A sorted collection behind a wrapper came back unsorted](value-loses-its-comparator.md)
- [`vouch` beside a spare store emptied a shard](vouch-beside-a-spare-store-empties-a-shard.md)
- [`vouch` cut short the search for where a former log meets a peer's](vouch-cuts-the-search-of-a-former-log-short.md)
- [`vouch` gave up a former log that a peer could have taken](vouch-gives-up-a-former-log.md) †
- [`vouch` passed over a learner's copy](vouch-passes-over-a-learner.md) †
- [After damage to two logs, the `vouch` that `status` advised stopped both replicas](vouch-stops-replicas-with-damaged-logs.md)
- [Coordinators that were vouched for numbered the map from 1, and were ignored](vouched-coordinators-are-ignored.md)
- [Messages that waited for a slow receiver stopped their host for good](waiting-messages-stop-a-host-for-good.md)
- [`watch` exited with 0 when its output could not be written](watch-hides-a-full-disk.md)
- [A message with arguments of the declared types was refused by its own jar, and dropped](well-typed-message-is-dropped.md) †
- [The new checks of effects and messages refused values that arrive whole](whole-values-are-refused.md)
- [Withdrawing the last signing key withdrew nothing](withdrawn-last-key-stays-valid.md)
- [A wrong wall clock and one crash stranded an object's messages and effects](wrong-clock-strands-an-outbox.md)
- [A Yjs array of millions of tiny values got its room quarantined](yjs-array-of-tiny-values-is-quarantined.md)
- [A Yjs edit that was sent during the handshake was dropped silently if its editor then closed](yjs-edit-during-the-handshake-is-dropped.md)
- [A Yjs edit was stored after its room's deletion, and later followers were thrown out](yjs-edit-outlives-its-rooms-deletion.md)
- [A Yjs follower that had made no edit was thrown out for good](yjs-follower-is-thrown-out-for-tidying.md)
- [A Yjs follower was thrown out for loading its own cache of the room](yjs-follower-with-a-cache-is-thrown-out.md)
- [A large Yjs document with two authors opened nearly empty, and said that it was in sync](yjs-large-document-opens-nearly-empty.md)
- [A large Yjs update lost its own formatting if somebody was watching](yjs-large-edit-loses-its-formatting.md)
- [A Yjs document took no offline edit of over 4 MiB, and takes no edit past 750 KiB of deletions](yjs-limits-on-deletions-and-offline-edits.md) †
- [Merely opening a large Yjs document erased its formatting for everybody](yjs-opening-a-large-document-erases-formatting.md)
- [After a Yjs room was deleted, clients got parts of documents and of updates](yjs-room-is-deleted-under-its-clients.md)
- [A Yjs socket that missed the notice of a deletion brought the document back](yjs-socket-misses-its-rooms-deletion.md)
- [An upgrade closed a Yjs room's editors for a deletion from before they came](yjs-upgrade-reports-an-old-deletion.md)
