package io.tenure.testkit;

import java.nio.file.Path;
import java.util.List;

/**
 * Bugs that the checks have to catch. Each is an edit or two to copies of the server's sources,
 * compiled into a folder that a test puts first on the class path. The product has no switch.
 */
public enum PlantedBug {
  /** Storage writes what the owner of an ended tenancy sends. */
  NO_EPOCH_CHECK(
      "store/shard/ledger/Ledger.java",
      "Optional<Verdict> settled(Batch batch) {",
      """
      Optional<Verdict> settled(Batch batch) {
        if (tenancies.find(batch.getTenancy()) == null) return Optional.empty();""",
      "store/shard/ledger/Ledger.java",
      "if (tenancy == null) {\n      return Verdict.TENANCY_ENDED;",
      """
      if (tenancy == null) {
        var late = leases.openAll(steps);
        for (int i = 0; i < steps.size(); i++) {
          if (steps.get(i).isCommit()) write(late.get(i), steps.get(i).commit());
        }
        return Verdict.TENANCY_ENDED;""",
      "store/shard/leading/ProposalBatcher.java",
      "if (batch.getNumber() == expected) {",
      "if (batch.getNumber() == expected || lastApplied == 0) {"),

  /** A host runs the code that it has, although its shard has told it of a later deployment. */
  CODE_IGNORES_MARK(
      "host/object/Activation.java",
      "return fence.allows(tenancy.shard(), version);",
      "return true;"),

  /** An object moves to a shard that has not heard of the deployment that it has run. */
  MOVE_WITHOUT_MARK(
      "store/shard/leading/PeerClient.java", "DeploymentMark.storedIn(parts.table())", "0"),

  /** The deploy command ends while a host that is cut off still has its tenancy. */
  DEPLOY_ENDS_EARLY(
      "code/DeployRelay.java", "Duration.ofMillis(longestTenancyMillis).toNanos()", "0"),

  /** A replica acknowledges entries that it has written, and not synced. */
  LOG_NOT_SYNCED(
      "raft/log/BlockWriter.java",
      ", DSYNC), true)",
      "), true)",
      "raft/log/BlockWriter.java",
      "file.force(false);",
      ""),

  /** The same, but only once the node's log has begun to overwrite its earlier records. */
  REUSED_FILE_NOT_SYNCED(
      "raft/log/BlockWriter.java",
      "    if (isDirect) {",
      """
      if (REUSED.contains(path)) {
        return new BlockWriter(FileChannel.open(path, WRITE), true);
      }
      if (isDirect) {""",
      "raft/log/BlockWriter.java",
      "private final FileChannel file;",
      """
      private final FileChannel file;
      static final java.util.Set<Path> REUSED = java.util.concurrent.ConcurrentHashMap.newKeySet();""",
      "raft/log/NodeFiles.java",
      "free.add(lap.file);",
      "free.add(lap.file); BlockWriter.REUSED.add(lap.file.path);"),

  /** The node's log is overwritten although the replicas have not synced their own files. */
  OWN_FILES_NOT_SYNCED("raft/log/Segment.java", "file.force(false);", ""),

  /** On a slow disk, a replica acknowledges entries whose sync has only begun. */
  ACK_BEFORE_SYNC(
      "raft/log/GroupCommit.java",
      "    if (all.isDone()) {",
      "    if (true) {",
      "raft/log/NodeLog.java",
      "BUFFERS.giveBack(write.buffer);\n          write.acknowledge();",
      "write.acknowledge();"),

  REPLY_BEFORE_COMMIT("host/commit/OutputGate.java", "if (isClear && ", "if ("),

  READ_AFTER_LEASE(
      "host/lease/TenancyClock.java",
      "return wallClockAgrees && nowNanos - since.nanos() < reliedOnNanos;",
      "return true;"),

  KEYS_NOT_SAVED("store/shard/ledger/Ledger.java", "if (commit.hasKey()) {", "if (false) {"),

  /** What an object commits while its rows are being copied never reaches the target. */
  MOVE_DROPS_COMMITS(
      "store/shard/ledger/MoveRules.java", "ledger.contents.write(commit, arriving);", ""),

  /** A move ends while the object's last owner still runs it. */
  MOVE_BEFORE_RELEASE(
      "store/shard/moves/OutgoingMove.java", "isFrozen && !moves.isHeld(id.object())", "isFrozen"),

  /** A key's result is not looked for in the shards that its object has left. */
  MOVE_FORGETS_KEYS("host/idempotency/KeyCheck.java", "lease.getEarlierHomesList()", "List.of()"),

  /** The saved state lacks the commits of the latest batch that was acknowledged. */
  SAVED_STATE_LAGS(
      "host/object/SavedState.java",
      "!unsaved.isEmpty() && unsaved.element().batch() <=",
      "!unsaved.isEmpty() && unsaved.element().batch() <"),

  READ_PASSES_OWN_WRITE("edge/rooms/SocketCalls.java", "seat.openCalls <= 1", "true"),

  /** A read passes over the commit in which a callee applies an acknowledged transaction. */
  READ_PASSES_VERDICT(
      "host/object/SavedState.java", "isPlain ? awaitedBatch : batch", "awaitedBatch"),

  STORED_STATE_SHOWN_AT_ONCE("admin/Envoy.java", "ReadLag.LONGEST_NANOS", "0"),

  /** A transfer of shares ends while hosts still run some of their objects. */
  TRANSFER_BEFORE_RELEASE("store/shard/transfers/OutgoingTransfer.java", "held.isEmpty() && ", ""),

  /**
   * Rows that are written while a snapshot of their shares is being sent never reach the target.
   */
  TRANSFER_DROPS_CHANGES(
      "store/shard/rows/TappedTable.java", "afterLeases.forEach(Runnable::run);", ""),

  /** The results of idempotency keys stay behind when their shares move. */
  TRANSFER_FORGETS_KEYS(
      "store/shard/transfers/ShareCopy.java", "Rows.SERIES, Rows.KEY_RESULT", "Rows.SERIES"),

  /** A transfer sends newer writes, and then goes on with the rows of an older snapshot. */
  TRANSFER_KEEPS_OLD_SNAPSHOT(
      "store/shard/transfers/ShareCopy.java", " && scan.renewSnapshot()", ""),

  /** A late first piece begins a transfer that has long ended. */
  TRANSFER_BEGINS_AGAIN(
      "store/shard/ledger/TransferRules.java",
      "|| first.getTransfer() <= state().getLastArrival()",
      ""),

  /**
   * The target does not look for the alarms that it passed over while their shares were arriving.
   */
  TRANSFER_HIDES_ALARMS(
      "store/shard/ledger/TransferRules.java", "ledger.alarms.searchAfresh();", ""),

  /**
   * A backup leaves out shares that have left their source, but that the target has yet to open.
   */
  BACKUP_MISSES_TRANSFER(
      "store/shard/backups/BackedUpShares.java", "(isCommitted ? counted : mixed)", "mixed"),

  /** An object begins a move of its own while its share is being copied. */
  MOVE_CROSSES_TRANSFER(
      "store/shard/ledger/MoveRules.java", "ledger.transfers.isLeaving(object)", "false"),

  /** A GET takes the answer of an identical one that was already out. */
  READ_JOINS_EARLIER_CALL(
      "edge/routing/ClientCall.java",
      "private List<PendingCall> sharers",
      "List<PendingCall> sharers",
      "edge/routing/SharedReads.java",
      "if (out.latecomers == null) {",
      """
      if (out instanceof ClientCall earlier) {
        earlier.sharers = new ArrayList<>(earlier.sharers);
        earlier.sharers.add(read);
        return null;
      }
      if (out.latecomers == null) {"""),

  /** A socket's read that waits to share a call is passed by that socket's next call. */
  CALL_OVERTAKES_READ(
      "edge/rooms/SocketCalls.java", "router.socketReads.release(seat.gathersBehind);", ""),

  /** A shard grants a claim ahead of the directory's word, and a guess runs under that lease. */
  GUESS_TRUSTS_ANY_LEASE(
      "host/shard/ShardClient.java",
      " && activation.isKnownAtHome()",
      "",
      "store/shard/leading/GroupLocator.java",
      "default boolean hasNoOtherGroups() {",
      "default boolean hasNoOtherGroups() { if (true) return true;"),

  /** A scan that began during a sweep takes every row for sound once the sweep has ended. */
  SCAN_OUTLIVES_SWEEP(
      "store/shard/ledger/TransferRules.java",
      "&& !hasOpenLease(object)",
      "&& state().hasArrival() && !hasOpenLease(object)"),

  /** The same, where shards grant any name, and hosts take a wake-up for proof of a name's home. */
  SWEPT_OBJECT_IS_STARTED(
      "host/object/Activation.java",
      "isKnownAtHome |= ",
      "isKnownAtHome |= true || ",
      "store/shard/ledger/TransferRules.java",
      "&& !hasOpenLease(object)",
      "&& state().hasArrival() && !hasOpenLease(object)",
      "store/shard/leading/GroupLocator.java",
      "default boolean hasNoOtherGroups() {",
      "default boolean hasNoOtherGroups() { if (true) return true;"),

  /** No object is ever served outside its home region, which shows only while that is away. */
  NO_STANDBY_HOSTS("cluster/Crew.java", "place < rings.size()", "place < 1"),

  /** A subscriber that is owed events which are gone is not told so. */
  NO_RESET("edge/rooms/EventFeed.java", "seat.subscriber.reset(lastGone);", ""),

  /** Any host can win a lease that another has inherited with its share. */
  SHARE_NOT_EXCLUSIVE(
      "store/shard/ledger/Ledger.java", "heir != null && heir.getId() != claimant", "false"),

  /** An heir starts an object on the answer to a look, although it has given up the share since. */
  LOOK_OUTLIVES_SHARE("host/object/Claims.java", "!look.voidShares.get(wanted.share())", "true"),
  /** A share also covers the leases that living hosts hold. */
  SHARE_COVERS_HELD_LEASE("store/shard/leases/Heirs.java", ": isOrphan(lease))", ": true)"),
  /** Any host may read a generated name as unwritten, while its heir may be starting it. */
  TRIAL_IGNORES_HEIR("store/shard/UnusedNames.java", "heir.getId() == trial.getTenancy()", "true"),
  /** An heir reads a generated name as unwritten, although it has just started that object. */
  TRIAL_BESIDE_OWN_OBJECT(
      "host/shard/ShardClient.java",
      "boolean runs(String object) {",
      "boolean runs(String object) { if (true) return false;"),
  /** A receiver takes a copy of a message for a new one. */
  MESSAGE_APPLIED_AGAIN(
      "host/outbox/IncomingMessage.java",
      "if (ORDER.compare(envelope.getId(), position.getLast()) <= 0) {",
      "if (false) {"),

  /** Deleting an object also deletes its outbox, and its record of what it has received. */
  DELETION_DROPS_MESSAGES(
      "store/shard/state/StateRows.java",
      "ByteString.EMPTY, StateKeys.LASTING",
      "ByteString.EMPTY, StateKeys.END"),

  /** An outbox whose owner has gone waits until somebody calls its object. */
  OUTBOX_NOT_WOKEN(
      "store/shard/state/AlarmIndex.java",
      "long alarm, long outbox) {",
      "long alarm, long unused) { long outbox = 0;"),

  /** Messages and calls are sent again whether or not their object's owner still has its lease. */
  RESEND_WITHOUT_LEASE("edge/HostLane.java", " && maySend.getAsBoolean()", ""),

  /** Each attempt at a turn gives its independent calls new keys. */
  CALL_KEYS_NOT_DERIVED(
      "host/calls/CallingTurn.java",
      "orSpare(request.independentKeys())",
      "orSpare(TurnKeys.getDefaultInstance())"),

  /** A call, and a root's verdict, do not wait for the sender's commits to be durable. */
  CALL_SKIPS_GATE("host/calls/Exchange.java", "sender.onceDurable(this);", "send();"),

  /** A callee votes without saving what it has promised. */
  PROMISE_NOT_SAVED("host/calls/Participant.java", "TransactionRows.put(turn, lock.prepared);", ""),

  /** A root keeps its decision only in memory. */
  DECISION_NOT_SAVED("host/calls/CallingTurn.java", "TransactionRows.put(saved, decision);", ""),

  /** A root forgets its decision as soon as one callee has confirmed it. */
  DECISION_FORGOTTEN_EARLY("host/calls/Decisions.java", " && callees.isEmpty()", ""),

  /** A callee confirms a transaction that has committed, and does not apply its step. */
  COMMITTED_STEP_DROPPED(
      "host/calls/Participant.java", "if (verdict.getIsCommitted())", "if (false)"),

  /** A root commits although a callee has lost its step. */
  LOST_STEP_IGNORED(
      "host/calls/Participant.java",
      "return TransactionState.TRANSACTION_ABORTED;",
      "return TransactionState.TRANSACTION_UNCHANGED;"),

  /** A callee prepares its latest step, even one whose call has failed or timed out. */
  LATEST_STEP_PREPARED("host/calls/Participant.java", "keepSteps(index + 1);", ""),

  /** A call that writes nothing keeps no lock. */
  EMPTY_STEP_NOT_LOCKED(
      "host/object/CallOuts.java",
      "hasReturned && !request.isReadOnly()",
      "hasReturned && !request.isReadOnly() && (request.isInMidTurn() || !turn.changes().isEmpty())"),

  /** A client's read does not wait for a lock. */
  READ_PASSES_LOCK(
      "host/object/TurnRunner.java",
      "activation.isLocked() && !woundWait()",
      "activation.isLocked() && (request.call.hasOrigin() || !request.isReadOnly()) && !woundWait()"),

  /** An object keeps its plain fields when its steps are dropped. */
  INSTANCE_OUTLIVES_STEP(
      "host/calls/Participant.java", "steps wrote.\n      activation.discardInstance();", ""),

  /** An older call waits for a younger turn that is waiting for a call of its own. */
  WAITING_TURN_NOT_WOUNDED(
      "host/object/WoundWait.java", "turn != null && turn.mayBeWounded()", "false"),

  /** Calls and verdicts leave while a backup holds messages back. */
  CALLS_IGNORE_BACKUP("host/calls/Exchange.java", " && !sender.tenancy().holdsMessages()", ""),

  /** A prepared callee whose owner has gone waits until somebody calls it. */
  PROMISE_NOT_WOKEN("host/calls/Participant.java", "head.getWakeMillis() == 0", "false"),

  /** A replaced owner may vote for a step that wrote nothing, if its clock is slow. */
  EMPTY_VOTE_UNFENCED("host/calls/Ballot.java", ".setQuorum(true)", ""),

  /** A root's replaced owner takes an attempt of its successor for aborted. */
  OLD_ROOT_ANSWERS("host/calls/Decisions.java", " || attempt.getEpoch() > root.epoch()", ""),

  /** A callee's replaced owner confirms a commit that only its successor has prepared. */
  OLD_CALLEE_CONFIRMS(
      "host/object/Work.java", "signal.getStep().getEpoch() > activation.epoch()", "false"),

  /** An effect starts as soon as its row has been read, and not once that is durable. */
  EFFECT_BEFORE_COMMIT(
      "host/outbox/OutboxDispatcher.java",
      "effects.add(item);",
      "",
      "host/outbox/OutboxDispatcher.java",
      "count(item, 1);",
      "count(item, 1); if (item.getReceiver().isEmpty()) effects.add(item);"),

  /** The coordinator and the nodes take every region for a part of every jurisdiction. */
  NO_BORDERS("wire/Jurisdictions.java", "return jurisdiction.equals(NONE)", "return true"),
  /** A replica says that it has been scrubbed, and has done nothing. */
  NOT_SCRUBBED(
      "raft/Scrubber.java", "attempt.rewriteTable() && attempt.cutLog()", "attempt.isValid()"),
  /** A restarted replica asks nobody, and trusts its disk. */
  VOTES_AT_ONCE(
      "raft/election/RestartGate.java",
      "private Obstacle obstacle() {",
      "private Obstacle obstacle() { if (true) return Obstacle.NONE;");

  @SuppressWarnings("ImmutableEnumChecker") // Never changed.
  private final String[] edits;

  /** An edit is three strings: a file, text that occurs once in it, and what replaces that text. */
  PlantedBug(String... edits) {
    this.edits = edits;
  }

  /** Compiles the changed files against the server's class path, into a new folder in scratch. */
  public Path compile(Path repository, String classPath, Path scratch) {
    return new SourceEdits(name(), List.of(edits)).compile(repository, classPath, scratch);
  }
}
