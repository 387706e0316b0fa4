package io.tenure.host;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.flow.NodeBudget;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.state.HostBudgets;
import io.tenure.host.state.MemoryBudget;
import io.tenure.loop.Loop;
import io.tenure.quillroom.Board;
import io.tenure.quillroom.Chat;
import io.tenure.quillroom.Counter;
import io.tenure.runtime.Application;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Turns;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Echo;
import io.tenure.wire.Formats;
import io.tenure.wire.FoundKey;
import io.tenure.wire.Group;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.Page;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Roster;
import io.tenure.wire.Shares;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** A real host, whose shard takes every batch after 30 ms and stores nothing. */
public final class StubbedHost {
  public static final int SHARD = 2;

  private static final String ID = "a-1";
  private static final long TENANCY = 1;
  private static final long COMMIT_NANOS = Duration.ofMillis(30).toNanos();
  private static final Address EDGE = Address.edgeLane(ID, 0);
  private static final NodeInfo SELF = NodeInfo.newBuilder().setId(ID).setRegion("a").build();
  private static final Layout LAYOUT =
      new Layout(
          ClusterMap.newBuilder()
              .setVersion(1)
              .addNodes(SELF)
              .addGroups(
                  Group.newBuilder()
                      .setId(SHARD)
                      .setKind(Group.Kind.SHARD)
                      .setHome("a")
                      .addMembers(ID)
                      .addHosts(ID))
              .build());
  private static final Application TYPES = Application.of(Counter.class, Chat.class, Board.class);

  public Function<String, Optional<ObjectType>> types = TYPES::type;

  public final MeterRegistry meters;

  /** What the next claims get. */
  public final Lease.Builder lease = Lease.newBuilder().setTenancy(TENANCY).setEpoch(1);

  public final List<Load> loads = new ArrayList<>();

  public final List<String> invited = new ArrayList<>();
  public final List<String> steadyHosts = new ArrayList<>();

  public final NodeBudget node = new NodeBudget(256 << 20);
  public Layout layout = LAYOUT;
  public boolean isHeapNearlyFull;
  public boolean cutsSmallPagesShort;
  public Duration loadTime = Duration.ZERO;
  public Duration mailboxLag = Duration.ZERO;
  public boolean saidItIsFull;
  public boolean gaveUpShares;

  /** The keys that have been looked up. Such questions get no answer. */
  public final List<String> keysLookedUp = new ArrayList<>();

  /** If not null, they get this answer after all. */
  public FoundKey foundKey;

  /** These get no answer unless the test gives one. */
  public final List<Question> confirmations = new ArrayList<>();

  /** Batches queue for the shard's link, unless this is 0. */
  public long shardBytesPerSecond;

  /** What the shard says while its archive is behind. */
  public long allowedBytesPerSecond;

  /** For a shard whose commits take a longer way, and do not queue. */
  public Duration extraCommitTime = Duration.ZERO;

  public boolean inheritsEverything;

  public Duration lookTime = Duration.ZERO;
  public final List<Question> looks = new ArrayList<>();
  public final List<Batch> batches = new ArrayList<>();

  /** Claims then lose in the log, whatever a look has said. */
  public boolean claimsLose;

  /** Batches then get no answer. */
  public boolean isCutOff;

  public Duration slowestBatch = Duration.ZERO;

  private final List<Batch> unanswered = new ArrayList<>();
  private long linkFreeNanos;
  private final BitSet shares = new BitSet();
  private final Loop loop;
  private final Consumer<Reply> replies;
  private final Host host;

  public StubbedHost(
      Loop loop, Turns turns, IdleRelease idleRelease, long budgetBytes, Consumer<Reply> replies) {
    this(loop, turns, idleRelease, budgetBytes, new SimpleMeterRegistry(), replies);
  }

  StubbedHost(
      Loop loop,
      Turns turns,
      IdleRelease idleRelease,
      long budgetBytes,
      MeterRegistry meters,
      Consumer<Reply> replies) {
    this.meters = meters;
    this.loop = loop;
    this.replies = replies;
    var random = new SplittableRandom(1);
    var context =
        new Context(SELF, Address.host(ID), loop, this::sent, random, () -> layout, meters);
    var memory =
        new MemoryBudget(
            () -> budgetBytes, () -> false, () -> isHeapNearlyFull, HostBudgets.of(1 << 30, node));
    this.host = new Host(context, name -> types.apply(name), turns, idleRelease, memory);
  }

  /** Changes the jar, as a reload does. */
  public void deploy(Function<String, Optional<ObjectType>> next) {
    types = next;
    host.releaseObjects();
  }

  public void take(Call call) {
    host.receive(EDGE, call);
  }

  void take(PresenceReport report) {
    host.receive(EDGE, report);
  }

  /** Answers as the host does when it turns a call away half done. */
  void interrupt(Call call) {
    host.admission.send(EDGE, call, Reply.newBuilder().setStatus(Status.INTERRUPTED));
  }

  void takeBunch(List<Message> messages) {
    host.receiveTogether(() -> host.receiveAll(EDGE, messages));
  }

  /** The edge's link is lost between two calls of one delivery. */
  void takeAroundLostLink(Call before, Call after) {
    host.receiveTogether(
        () -> {
          host.receive(EDGE, before);
          host.linkLost(EDGE.node());
          host.receive(EDGE, after);
        });
  }

  public void setNodeIsCatchingUp(boolean isCatchingUp) {
    host.watchNode(() -> isCatchingUp);
  }

  public void setLoadIsReturning(boolean isReturning) {
    host.watchReturningLoad(() -> isReturning);
  }

  public void setNodeIsCold(boolean isCold) {
    host.watchWarmUp(() -> isCold);
  }

  public void hear(Message fromShard) {
    host.receive(Address.replica(ID, SHARD), fromShard);
  }

  public void applyFirstUnanswered() {
    hear(applied(unanswered.removeFirst()));
  }

  public void endTenancy() {
    BatchResult.Builder result = BatchResult.newBuilder().setShard(SHARD).setTenancy(TENANCY);
    hear(result.setVerdict(BatchResult.Verdict.TENANCY_ENDED).build());
  }

  /** Makes the other host's region the shard's home, which leaves this host a standby. */
  public void standInFor(String other) {
    ClusterMap.Builder map = LAYOUT.map().toBuilder().setVersion(2);
    map.addNodesBuilder().setId(other).setRegion("b");
    map.addDistancesBuilder().setFromRegion("a").setToRegion("b").setRoundTripMillis(30);
    map.getGroupsBuilder(0).setHome("b").addHosts(other).addAllWeights(List.of(0, 1));
    layout = new Layout(map.build());
  }

  /** The host then gets every share that it asks for, and each look finds its leases free. */
  public void inheritEverything() {
    inheritsEverything = true;
    layout = new Layout(layout.map().toBuilder().setFormat(Formats.NEWEST).build());
  }

  /** Gives a neighbour half of the shard. */
  public void shareWith(String other) {
    ClusterMap.Builder map = LAYOUT.map().toBuilder().setVersion(2);
    map.addNodes(SELF.toBuilder().setId(other));
    map.getGroupsBuilder(0).addHosts(other).addAllWeights(List.of(1, 1));
    layout = new Layout(map.build());
  }

  private void sent(Address to, Message message) {
    switch (message) {
      case Reply reply -> replies.accept(reply);
      case ClaimAhead claim -> invited.add(claim.getObject());
      case Batch batch when isCutOff -> unanswered.add(batch);
      case Batch batch -> {
        batches.add(batch);
        loop.after(commitNanos(batch), () -> host.receive(to, applied(batch)));
      }
      case Question question when question.hasFindKey() && foundKey == null ->
          keysLookedUp.add(question.getFindKey());
      case Question question when question.hasLook() -> {
        looks.add(question);
        loop.after(lookTime.toNanos(), () -> host.receive(to, inherited(question)));
      }
      case Question question when question.hasConfirmHome() -> confirmations.add(question);
      case Question question when question.hasLoad() && !loadTime.isZero() -> {
        Answer page = answer(question);
        loop.after(loadTime.toNanos(), () -> host.receive(to, page));
      }
      case Question question -> loop.execute(() -> host.receive(to, answer(question)));
      case Echo echo when !mailboxLag.isZero() ->
          loop.after(mailboxLag.toNanos(), () -> host.receive(to, echo));
      default -> loop.execute(() -> host.receive(to, message));
    }
  }

  private long commitNanos(Batch batch) {
    if (shardBytesPerSecond == 0) {
      return COMMIT_NANOS + extraCommitTime.toNanos();
    }
    long nowNanos = loop.nanoTime();
    long sendingNanos = batch.getSerializedSize() * 1_000_000_000L / shardBytesPerSecond;
    linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + sendingNanos;
    long nanos = linkFreeNanos - nowNanos + COMMIT_NANOS;
    slowestBatch = Duration.ofNanos(Math.max(slowestBatch.toNanos(), nanos));
    return nanos;
  }

  private Answer inherited(Question question) {
    Answer.Builder answer = Answer.newBuilder().setId(question.getId());
    BatchResult.Builder result = answer.getLookBuilder();
    question
        .getLook()
        .getObjectsList()
        .forEach(
            it ->
                result
                    .addClaimsBuilder()
                    .setObject(it.getObject())
                    .setLease(lease)
                    .addAllKeys(
                        Collections.nCopies(it.getKeysCount(), FoundKey.getDefaultInstance())));
    return answer.build();
  }

  private BatchResult applied(Batch batch) {
    saidItIsFull = batch.getHostIsFull();
    for (Operation operation : othersIn(batch)) {
      if (operation.hasTakeShares() && inheritsEverything) {
        shares.or(Shares.decode(operation.getTakeShares()));
      } else if (operation.hasGiveUpShares()) {
        gaveUpShares = true;
        shares.andNot(Shares.decode(operation.getGiveUpShares()));
      }
    }
    BitSet vacant = inheritsEverything ? Shares.all() : new BitSet();
    vacant.andNot(shares);
    BatchResult.Builder result =
        resultOf(batch).toBuilder()
            .setShares(Shares.encode(shares))
            .setVacantShares(Shares.encode(vacant));
    if (claimsLose) {
      result.getClaimsBuilderList().forEach(it -> it.getLeaseBuilder().setTenancy(TENANCY + 1));
    }
    return result.build();
  }

  /** Its operations but for commits, whose decoding would count as the host's own cost. */
  private static List<Operation> othersIn(Batch batch) {
    return Operations.of(batch).stream()
        .filter(it -> !it.isCommit())
        .map(Operations.Step::other)
        .toList();
  }

  private BatchResult resultOf(Batch batch) {
    BatchResult.Builder result =
        BatchResult.newBuilder()
            .setShard(SHARD)
            .setTenancy(TENANCY)
            .setNumber(batch.getNumber())
            .setIndex(batch.getNumber())
            .setAllowedBytesPerSecond(allowedBytesPerSecond)
            .setVerdict(BatchResult.Verdict.APPLIED);
    for (Operation operation : othersIn(batch)) {
      if (operation.hasClaim() && (claimsLose || operation.getClaim().getInheritedEpoch() == 0)) {
        result.addClaims(ClaimResult.newBuilder().setObject(operation.getObject()).setLease(lease));
      }
    }
    return result.build();
  }

  private Answer answer(Question question) {
    Answer.Builder answer = Answer.newBuilder().setId(question.getId());
    if (question.hasOpenTenancy()) {
      return answer.setTenancy(TENANCY).build();
    }
    if (question.hasFindKey()) {
      return answer.setKey(foundKey).build();
    }
    if (question.hasRoster()) {
      return answer.setRoster(Roster.newBuilder().addAllSteadyHosts(steadyHosts)).build();
    }
    Load load = question.getLoad();
    loads.add(load);
    boolean isCut = cutsSmallPagesShort && load.getMostBytes() > 0;
    Page.Builder nothing =
        Page.newBuilder()
            .setFrom(load.getFrom())
            .setTo(isCut ? load.getFrom() : load.getTo())
            .setIsCutShort(isCut);
    return answer.setPage(nothing).build();
  }
}
