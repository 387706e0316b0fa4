package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReadOnlyService;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.ReplicatorType;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotExecutorImpl;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.ThreadId;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.SharedRoom;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.JointConsensus;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.snapshot.CommitPoint;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;

/** One JRaft node, in our words. Its election timer never fires: it stands only when asked. */
public final class RaftNode {
  private static final Method PRE_VOTE = Internals.method(NodeImpl.class, "preVote");
  private static final Method STEP_DOWN =
      Internals.method(NodeImpl.class, "increaseTermTo", long.class, Status.class);
  private static final Method RESET_LEADER =
      Internals.method(NodeImpl.class, "resetLeaderId", PeerId.class, Status.class);
  private static final Method APPEND =
      Internals.method(NodeImpl.class, "executeApplyingTasks", List.class);

  /** JRaft does not say whether its files are wrong, or could not be read just now. */
  public static final class WillNotStart extends RuntimeException {
    WillNotStart(RuntimeException cause) {
      super("the log and the checkpoint are unreadable or do not meet", cause);
    }
  }

  private final NodeImpl node;
  private final PeerId self;
  private final Lock lock;
  private final LongSupplier savedTerm;
  private LogManager log;
  private FSMCaller applying;
  private BallotBox ballots;
  private EntriesInMemory entriesInMemory;

  /** In force until the log names voters again. See {@link #overrideVoters}. */
  private volatile ConfigurationEntry overridden = new ConfigurationEntry();

  public RaftNode(ReplicaId self, int group, LongSupplier savedTerm) {
    this.savedTerm = savedTerm;
    this.self = peer(self);
    this.node = new NodeImpl("group-" + group, this.self);
    this.lock = Internals.field(node, "writeLock");
    Chores.takeOver(node.getGroupId());
  }

  /** The members serve only until the log names voters. The gate decides whether it may stand. */
  public void start(Tuning tuning, List<ReplicaId> members, SharedRoom forReceived)
      throws InterruptedException {
    tuning.setInitialConf(configuration(members));
    NodeManager.getInstance().addAddress(self.getEndpoint());
    init(tuning);
    log = Internals.field(node, "logManager");
    applying = Internals.field(node, "fsmCaller");
    int voteWaitMillis = Tuning.VOTE_WAIT_ELECTION_TIMEOUTS * tuning.getElectionTimeoutMs();
    Internals.set(
        RepeatedTimer.class, Internals.field(node, "voteTimer"), "timeoutMs", voteWaitMillis);
    ballots = Internals.field(node, "ballotBox");
    entriesInMemory = new EntriesInMemory(log, lock, forReceived, this::leads);
    Internals.set(
        replicators(),
        "commonOptions",
        tuning.calls.rationed(Internals.field(replicators(), "commonOptions")));
    // Two threads and a timer for each group, for a kind of read that we never make.
    ReadOnlyService reads = Internals.field(node, "readOnlyService");
    reads.shutdown();
    reads.join();
  }

  private void init(Tuning tuning) {
    RuntimeException cause = null;
    try {
      if (node.init(tuning)) {
        return;
      }
    } catch (RuntimeException e) {
      cause = e;
    }
    throw new WillNotStart(cause);
  }

  public void shutDown() {
    // First, so that a node that will not stop cannot keep its successor from starting.
    NodeManager.getInstance().remove(node);
    if (entriesInMemory != null) {
      entriesInMemory.close();
    }
    node.shutdown();
  }

  public void awaitShutDown() throws InterruptedException {
    node.join();
  }

  public RaftServerService requests() {
    return node;
  }

  /** The log's tail counts even if it is not on disk yet: a peer may have acknowledged it. */
  public Standing standing(long term, List<ReplicaId> members) {
    LogId last = log.getLastLogId(false);
    Position position = new Position(last.getTerm(), last.getIndex());
    ConfigurationEntry voters = newestVoters();
    return new Standing(
        term,
        position,
        voters.isEmpty() ? members : names(voters.getConf()),
        names(voters.getOldConf()));
  }

  /** Empty while the voters are changing. */
  public List<ReplicaId> settledVoters() {
    ConfigurationEntry voters = newestVoters();
    boolean settled = voters.isStable() && voters.getId().getIndex() <= lastApplied();
    return settled ? names(voters.getConf()) : List.of();
  }

  /** Among the voters with which it would stand. See {@link JointConsensus}. */
  public boolean isPartialVoter() {
    // Only JRaft knows if it has dropped the override. A checkpoint changes the log's record too.
    boolean isOverridden =
        !overridden.isEmpty() && overridden.equals(Internals.field(node, "conf"));
    ConfigurationEntry voters = isOverridden ? overridden : newestVoters();
    return !voters.isStable()
        && JointConsensus.isPartial(
            idOf(self), names(voters.getConf()), names(voters.getOldConf()));
  }

  /** By the newest entry that names voters, whether or not it is committed. */
  boolean isVoter(String peerId) {
    return newestVoters().contains(PeerId.parsePeer(peerId));
  }

  /** For the rest of this term, it goes on sending its log but commits none of it. */
  public void stopCommitting() {
    ballots.clearPendingTasks();
  }

  /** Whether a request is meant for this replica, and not for another that its node had. */
  public boolean isAddressee(String peerId) {
    return self.toString().equals(peerId);
  }

  /** Raft's own entries count too. */
  public long lastApplied() {
    return applying.getLastAppliedIndex();
  }

  /** Up to where its log is known to be committed. A restart forgets all beyond the checkpoint. */
  public long committedIndex() {
    return Math.max(ballots.getLastCommittedIndex(), lastApplied());
  }

  long lastIndex() {
    return log.getLastLogIndex();
  }

  /** Returns whether a follower may be given so many bytes now. See {@link EntriesInMemory}. */
  public boolean makeRoomForEntries(long bytes, long leadersCommittedIndex) {
    return entriesInMemory.makeRoomFor(bytes, lastApplied(), leadersCommittedIndex);
  }

  /**
   * To be called a few times a second, so that a group that is stuck leaves room for the others.
   */
  public void freeMemoryIfShort() {
    entriesInMemory.dropIfRoomIsShort();
  }

  /**
   * For a follower. The entry before these must match, and any that conflict are replaced. Returns
   * whether the log was given any.
   */
  public boolean appendWithoutLeader(List<LogEntry> entries) {
    if (!makeRoomForEntries(0, 0)) {
      return false;
    }
    lock.lock();
    try {
      boolean mayAppend =
          isFollower() && !entries.isEmpty() && log.hasAvailableCapacityToAppendEntries(1);
      if (mayAppend) {
        log.appendEntries(
            new ArrayList<>(entries),
            new LogManager.StableClosure() {
              @Override
              public void run(Status status) {}
            });
        Internals.set(node, "conf", log.checkAndSetConfiguration(Internals.field(node, "conf")));
      }
      return mayAppend;
    } finally {
      lock.unlock();
    }
  }

  /** 0 if the log does not hold that entry. */
  public long termAt(long index) {
    return log.getTerm(index);
  }

  /** Empty if the log does not hold that entry, which must be committed. */
  public Optional<CommitPoint> commitPointAt(long index) {
    return CommitPoint.of(index, termAt(index), log.getConfiguration(index));
  }

  /** The last entry that the newest checkpoint stands for, or 0 if there is none. */
  public long checkpointIndex() {
    return Internals.<SnapshotExecutorImpl>field(node, "snapshotExecutor").getLastSnapshotIndex();
  }

  public boolean knowsLeader() {
    return node.getLeaderId() != null;
  }

  public boolean isFollower() {
    return node.getNodeState() == State.STATE_FOLLOWER;
  }

  public boolean isCandidate() {
    return node.getNodeState() == State.STATE_CANDIDATE;
  }

  public boolean mayAskForPreVotes() {
    return isFollower() || isCandidate();
  }

  /**
   * Call this before JRaft is told of a granted pre-vote, which it heeds only as a follower.
   *
   * <p>A candidate asks for pre-votes without giving up its election, since a voter with a slow
   * disk may still be saving its vote. A voter answers in order. So once a quorum has granted
   * pre-votes for the next term, no vote of theirs is still to come, and the election is over.
   */
  void preVoteGranted(RequestVoteRequest request) {
    lock.lock();
    try {
      long term = savedTerm.getAsLong();
      if (isCandidate() && request.getTerm() == term + 1) {
        Ballot preVotes = Internals.field(node, "prevVoteCtx");
        preVotes.grant(PeerId.parsePeer(request.getPeerId()));
        if (preVotes.isGranted()) {
          stepDown(term, "its election has failed");
        }
      }
    } finally {
      lock.unlock();
    }
  }

  public boolean leads() {
    return node.getNodeState() == State.STATE_LEADER;
  }

  /** Becomes a follower, in this term or its own if that is higher. A new term is saved first. */
  public void stepDown(long term, String why) {
    Internals.call(STEP_DOWN, node, term, new Status(RaftError.EPERM, "%s", why));
  }

  public void forgetLeader() {
    lock.lock();
    try {
      if (isFollower()) {
        Status why = new Status(RaftError.ERAFTTIMEDOUT, "the leader is silent");
        Internals.call(RESET_LEADER, node, PeerId.emptyPeer(), why);
      }
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry")
  public // JRaft's method expects the lock, and releases it.
  void askForPreVotes() {
    lock.lock();
    if (mayAskForPreVotes()) {
      Internals.call(PRE_VOTE, node);
    } else {
      lock.unlock();
    }
  }

  public boolean handOverTo(ReplicaId peer) {
    return node.transferLeadershipTo(peer(peer)).isOk();
  }

  /**
   * Tells the peer to stand as soon as it has the whole log. JRaft refuses a proper hand-over until
   * the leader has applied its own first entry. Until then there are no proposals to hold back.
   */
  public boolean urgeToStand(ReplicaId peer) {
    lock.lock();
    try {
      return leads() && replicators().transferLeadershipTo(peer(peer), lastIndex());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Makes a follower without a leader stand among these voters, whatever its log says. If it is
   * elected, its first entry names them. Returns whether anything changed.
   *
   * @param oldVoters empty unless it is to stand in a joint configuration
   */
  public boolean overrideVoters(List<ReplicaId> voters, List<ReplicaId> oldVoters) {
    lock.lock();
    try {
      ConfigurationEntry present = Internals.field(node, "conf");
      Configuration wanted = configuration(voters);
      boolean isInForce =
          present.isStable() == oldVoters.isEmpty()
              && present.getConf().getPeerSet().equals(wanted.getPeerSet());
      if (isInForce || !isFollower() || knowsLeader()) {
        return false;
      }
      // JRaft's resetPeers would alter the log's own record, and cannot end a joint configuration.
      var override = new ConfigurationEntry(present.getId(), wanted, configuration(oldVoters));
      Internals.set(node, "conf", override);
      overridden = override;
      return true;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Newcomers catch up first; then old and new voters decide jointly; then the new alone. The joint
   * stage must not be skipped when only one voter comes or goes, as older versions of JRaft did.
   */
  public void changeVoters(List<ReplicaId> voters, Closure done) {
    node.changePeers(configuration(voters), done);
  }

  /**
   * Sends the log to a node that is not a voter, for as long as this term's leadership lasts. It
   * stays out of Raft's configuration, so nothing asks for its vote or counts its answers.
   */
  public void startTeaching(ReplicaId learner) {
    lock.lock();
    try {
      if (leads()) {
        replicators().addReplicator(peer(learner), ReplicatorType.Learner);
      }
    } finally {
      lock.unlock();
    }
  }

  public void stopTeaching(ReplicaId learner) {
    lock.lock();
    try {
      replicators().stopReplicator(peer(learner));
    } finally {
      lock.unlock();
    }
  }

  /**
   * Starts replication to this peer afresh, as a new leader would. Returns false if this replica is
   * not meant to send it anything.
   */
  boolean replaceReplicator(String peerId) {
    PeerId peer = PeerId.parsePeer(peerId);
    lock.lock();
    try {
      ThreadId replicator = leads() ? replicators().getReplicator(peer) : null;
      if (replicator == null) {
        return false;
      }
      ReplicatorOptions options = Internals.field(replicator.getData(), "options");
      if (options.getReplicatorType().isFollower() && !isVoter(peerId)) {
        // JRaft waits for this very replicator to say that a newcomer has caught up.
        stepDown(savedTerm.getAsLong(), "replication to a newcomer has stalled");
        return true;
      }
      replicators().stopReplicator(peer);
      return replicators().addReplicator(peer, options.getReplicatorType());
    } finally {
      lock.unlock();
    }
  }

  private ReplicatorGroup replicators() {
    return Internals.field(node, "replicatorGroup");
  }

  /** Appends and sends the entry on this thread, which spares three others a wake-up. */
  public void propose(Task task) {
    if (!leads() || task.getExpectedTerm() != savedTerm.getAsLong()) {
      // A follower may be waiting for the machine with JRaft's lock in hand.
      task.getDone().run(new Status(RaftError.EPERM, "it does not lead that term"));
      return;
    }
    Object proposal = Internals.proposal(task);
    Chores.doAfter(() -> Internals.call(APPEND, node, List.of(proposal)));
  }

  public void checkpoint(Closure done) {
    node.snapshot(done);
  }

  /** The checkpoint is kept until the reader is closed. Null if there is none. */
  public SnapshotReader openCheckpoint() {
    return Internals.<SnapshotExecutor>field(node, "snapshotExecutor").getSnapshotStorage().open();
  }

  private ConfigurationEntry newestVoters() {
    return log.checkAndSetConfiguration(new ConfigurationEntry());
  }

  /** JRaft wants an address and a port. The node's id and the replica's number serve as those. */
  private static PeerId peer(ReplicaId replica) {
    return new PeerId(replica.node(), replica.number() + 1);
  }

  private static ReplicaId idOf(PeerId peer) {
    return new ReplicaId(peer.getIp(), peer.getPort() - 1);
  }

  private static Configuration configuration(List<ReplicaId> nodes) {
    return new Configuration(nodes.stream().map(RaftNode::peer).toList());
  }

  private static List<ReplicaId> names(Configuration voters) {
    return voters.listPeers().stream().map(RaftNode::idOf).toList();
  }
}
