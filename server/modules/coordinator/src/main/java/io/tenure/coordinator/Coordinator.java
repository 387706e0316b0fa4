package io.tenure.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Cadence;
import io.tenure.cluster.Layout;
import io.tenure.cluster.MapChanges;
import io.tenure.cluster.ReportCheck;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.Inquiry;
import io.tenure.coordinator.membership.OperatorRequests;
import io.tenure.coordinator.purges.ArchivePlanner;
import io.tenure.coordinator.purges.PurgeWishes;
import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.IdSecret;
import io.tenure.wire.MapChange;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.Reports;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.Optional;

/** One replica of the cluster map. While it leads, it hears reports and proposes the next map. */
public final class Coordinator implements Machine {
  private static final byte[] MAP_ROW = {'m'};
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long PROPOSE_AGAIN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_QUIET_PAUSE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

  private final Parts parts;
  private final Planner planner;
  private final ClusterMap firstMap;
  private final Leadership leadership;
  private final Inquiry inquiry;
  private final OperatorRequests operatorRequests;
  private final MapRecovery recovery;
  private final PurgeWishes purgeWishes = new PurgeWishes();
  private ByteString bytes;
  private Layout layout;
  private Census census;
  private long proposedVersion;
  private long plannedNanos;
  private long changedNanos;

  /**
   * The first map is proposed only if neither the group nor this node turns out to have one. Its
   * secret is also for a map that lacks one.
   */
  public Coordinator(Parts parts, Policy policy, ClusterMap firstMap) {
    this.parts = parts;
    this.planner = new Planner(policy);
    this.firstMap = firstMap;
    this.leadership = new Leadership(parts);
    this.census = new Census(parts.loop().nanoTime());
    this.inquiry = new Inquiry(parts.outbox());
    this.operatorRequests = new OperatorRequests(parts.table());
    this.recovery = new MapRecovery(parts, policy.repairAfter());
    this.plannedNanos = parts.loop().nanoTime();
    byte[] stored = parts.table().get(MAP_ROW);
    this.bytes = stored == null ? ByteString.EMPTY : ByteString.copyFrom(stored);
    publish(MapOffered.newBuilder());
    parts.loop().every(TICK, this::tick);
  }

  /** The key under which a replica's table has the map. */
  public static byte[] mapRow() {
    return MAP_ROW.clone();
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Question question when question.hasReports() && leadership.leads() ->
          leadership.answer(
              from, question.getId(), Answer.newBuilder().setReported(hear(question.getReports())));
      case Reports reports when leadership.leads() -> parts.outbox().send(from, hear(reports));
      case MapOffered offer -> recovery.offered(from.node(), offer, layout.map());
      case Question question when version() == 0 || recovery.isInDoubt(layout.map()) ->
          leadership.decline(from, question);
      case Question question when isOperators(question) && leadership.leads() ->
          answerOperator(question)
              .ifPresentOrElse(
                  answer -> leadership.answer(from, question.getId(), answer),
                  () -> leadership.decline(from, question));
      case Question question when question.hasIdSecret() && leadership.leads() ->
          leadership.answer(
              from, question.getId(), Answer.newBuilder().setIdSecret(layout.map().getIdSecret()));
      case Question question when question.hasConfirmMap() && leadership.leads() -> {
        var unchanged = MapChange.newBuilder().setAsker(from.node()).setQuestion(question.getId());
        parts.log().propose(unchanged.setAskerMailbox(from.mailbox()).build().toByteString());
      }
      case Question question -> leadership.decline(from, question);
      case WhoLeads _ -> leadership.keepInformed(from);
      default -> {}
    }
  }

  private static boolean isOperators(Question question) {
    return question.hasOverview() || question.hasWish() || question.hasRestore();
  }

  private Optional<Answer.Builder> answerOperator(Question question) {
    if (PurgeWishes.includes(question.getWish())) {
      return purgeWishes.consider(question.getWish(), layout).map(Answer.newBuilder()::setWish);
    }
    if (question.getWish().hasTransfer()) {
      return planner
          .shares
          .wishes
          .consider(question.getWish(), layout, census.nowNanos())
          .map(Answer.newBuilder()::setWish);
    }
    Optional<Answer.Builder> answer = operatorRequests.answer(question, layout, census);
    answer
        .filter(Answer.Builder::hasOverview)
        .ifPresent(it -> it.getOverviewBuilder().addAllLoads(planner.shares.loads(layout)));
    return answer;
  }

  private MapOffered hear(Reports reports) {
    MapOffered.Builder offer = MapOffered.newBuilder().setVersion(version());
    for (Report report : reports.getReportsList()) {
      ReportAnswer.Builder answer = hear(report);
      if (answer.build().getSerializedSize() > 0) {
        offer.addAnswers(answer.setNode(report.getNode().getId()));
      }
    }
    return offer.build();
  }

  private ReportAnswer.Builder hear(Report report) {
    ReportAnswer.Builder answer = ReportAnswer.newBuilder();
    Optional<String> objection =
        ReportCheck.objectionTo(report)
            .or(() -> operatorRequests.objectionToReturnOf(report.getNode().getId(), layout))
            .or(() -> layout.objectionTo(report.getNode()));
    if (objection.isPresent()) {
      return answer.setRefusal(objection.get());
    }
    census.note(ReportCheck.crediblePartOf(report, layout));
    return answer.addAllSurveys(planner.shares.surveysFor(report, layout));
  }

  private void tick() {
    long nowNanos = parts.loop().nanoTime();
    if (nowNanos - census.nowNanos() > STALL_NANOS) {
      // The silence was our own.
      census = new Census(nowNanos);
    }
    census.advanceTo(nowNanos);
    if (!leadership.leads()) {
      return;
    }
    inquiry.tick(census, layout);
    recovery.tick(layout.map(), census);
    if (nowNanos - plannedNanos < pauseNanos(nowNanos)) {
      return;
    }
    plannedNanos = nowNanos;
    if (recovery.isInDoubt(layout.map())) {
      recovery.recovered(census).ifPresent(this::proposeWhole);
      return;
    }
    ClusterMap next =
        version() == 0
            ? firstMap.toBuilder().clearIdSecret().build()
            : planner.plan(purgeWishes.amend(operatorRequests.amend(layout, census)), census);
    if (next.getIdSecret().isEmpty() && Formats.isServed(next)) {
      next = next.toBuilder().setIdSecret(firstMap.getIdSecret()).build();
    }
    next = IdSecret.renewed(next, firstMap.getIdSecret());
    if (next.equals(layout.map())) {
      proposedVersion = 0;
    } else {
      next = ArchivePlanner.withNewShardsDated(layout.map(), next, earliestWallNanos());
      proposedVersion = version() + 1;
      ClusterMap numbered = next.toBuilder().setVersion(proposedVersion).build();
      parts.log().propose(MapChanges.between(bytes, numbered).toByteString());
    }
  }

  /** No one replica's clock can make this late. */
  private long earliestWallNanos() {
    return MILLISECONDS.toNanos(
        parts.log().peersWallMillis().stream().reduce(parts.loop().wallMillis(), Math::min));
  }

  private void proposeWhole(ClusterMap map) {
    proposedVersion = map.getVersion();
    MapChange change = MapChanges.between(ByteString.EMPTY, map);
    parts.log().propose(change.toBuilder().setIsWhole(true).build().toByteString());
  }

  /** The longer the map has needed no change, the less often it is looked over. */
  private long pauseNanos(long nowNanos) {
    if (proposedVersion > version()) {
      return PROPOSE_AGAIN_NANOS;
    }
    long quietPauseNanos = Math.min((nowNanos - changedNanos) / 32, LONGEST_QUIET_PAUSE_NANOS);
    return Math.max(Cadence.nanos(layout), quietPauseNanos);
  }

  @Override
  public void apply(long index, ByteString entry) {
    MapChange change = Records.parse(MapChange.parser(), entry);
    // Of two maps planned from the same one, the first counts.
    if (change.getVersion() == version() + 1
        || (change.getIsWhole() && change.getVersion() > version())) {
      bytes =
          MapChanges.apply(bytes, change)
              .orElseThrow(() -> new IllegalStateException("this replica's map is not its peers'"));
      parts.table().put(MAP_ROW, bytes.toByteArray());
      publish(MapOffered.newBuilder().addChanges(change));
      operatorRequests.noteRemovals(layout.map(), census);
    }
    parts.table().commit(index);
    if (!change.getAsker().isEmpty() && leadership.leads()) {
      leadership.answer(
          new Address(change.getAsker(), change.getAskerMailbox()),
          change.getQuestion(),
          Answer.newBuilder().setMapVersion(version()));
    }
  }

  /** Nodes get the map from this node's member, and never from here. */
  private void publish(MapOffered.Builder offer) {
    changedNanos = parts.loop().nanoTime();
    layout = new Layout(Records.parse(ClusterMap.parser(), bytes));
    if (version() > 0) {
      parts.outbox().send(Address.member(parts.node()), offer.setMap(layout.map()).build());
    }
  }

  @Override
  public void leaderChanged(String leader, long term) {
    leadership.changed(leader, term);
    operatorRequests.forgetWishes();
    purgeWishes.forget();
    census = new Census(parts.loop().nanoTime());
  }

  private long version() {
    return layout.map().getVersion();
  }
}
