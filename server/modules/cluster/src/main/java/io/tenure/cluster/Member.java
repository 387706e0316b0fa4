package io.tenure.cluster;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Echo;
import io.tenure.wire.Hello;
import io.tenure.wire.InitOutcome;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Receiver;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.SurveyRequest;
import io.tenure.wire.Vitals;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's membership of the cluster: it gets the map from a seed, then reports to the coordinator
 * and takes changes to the map, both by way of {@link Relays}. Nothing waits for this once a node
 * has a map.
 */
public final class Member implements Receiver {
  /** What the rest of the node does for, and hears from, its membership. */
  public interface Owner {
    /** The seeds that have answered so far, this node included if it is one. */
    Collection<NodeInfo> seedsMet();

    int seedCount();

    /** The addresses of the other seeds, each with what went wrong there. */
    default List<String> seedsUnmet() {
      return List.of();
    }

    /** The id of the cluster that the node's options or its disk name. Empty if neither does. */
    default String knownCluster() {
      return "";
    }

    /** For how long the process had been running when its {@link Member} was made. */
    default Duration startUp() {
      return Duration.ZERO;
    }

    /** Whether its disk has a founder's replica of that cluster's map. */
    default boolean hasReplicaOfMap() {
      return false;
    }

    /** The nodes, other than seeds, that have named a cluster while this node had none. */
    default Collection<Hello> callers() {
      return List.of();
    }

    /** Lets the callers of this cluster be heard, and no others. */
    default void invite(String cluster) {}

    /** Whether the node was started to take a backup, and knows no cluster. */
    default boolean awaitsRestore() {
      return false;
    }

    /** Why the node takes no map, in words for an operator. */
    default void waitsBecause(String why) {}

    /** At an operator's word, this coordinator and its two fellows start a new cluster. */
    void found(List<NodeInfo> founders);

    /** Starts this node's replica of an existing cluster's map. It must propose no first map. */
    default void reopen(String cluster, List<NodeInfo> founders) {}

    /** The layout of this node's context must be the new one when this returns. */
    void adopt(ClusterMap map);

    /** What the node's roles have to report. */
    Report.Builder duties();

    default Vitals vitals() {
      return Vitals.getDefaultInstance();
    }

    /** The coordinator wants to hear how large the shares of a shard that is led here are. */
    default void measureShares(SurveyRequest request) {}

    /** This node can never be part of the cluster as it was started. */
    void refuse(String why);
  }

  public static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private static final Duration TICK = Duration.ofMillis(100);
  private static final long REPORT_NANOS = REPORT_INTERVAL.toNanos();
  private static final long EAGER_NANOS = Duration.ofSeconds(5).toNanos();

  private final Context context;
  private final Owner owner;
  private final GroupClient groupClient;
  private final Surveyor surveyor;
  private final SiteSurvey siteSurvey;
  private final Joining joining;
  private final MapCopy copy;
  private final Uplink uplink;
  private final Dependents dependents;
  private Report lastNews = Report.getDefaultInstance();
  private long reportedNanos;
  private long mapChangedNanos;
  private long fetchedNanos;

  public Member(Context context, Owner owner) {
    this.context = context;
    this.owner = owner;
    this.groupClient = new GroupClient(context);
    this.surveyor = new Surveyor(context);
    this.siteSurvey = new SiteSurvey(context);
    this.joining = new Joining(context, owner);
    this.copy = new MapCopy(context, owner::adopt);
    this.uplink = new Uplink(context, groupClient, new UplinkListener());
    this.dependents = new Dependents(context, copy);
    this.mapChangedNanos = context.nanoTime();
    this.reportedNanos = context.nanoTime() - REPORT_NANOS;
    this.fetchedNanos = reportedNanos;
    context.loop().every(TICK, this::tick);
  }

  /**
   * Founds a cluster, unless something speaks against it: see {@link Founding}.
   *
   * @param isForRestore whether a backup is about to be restored, because the old cluster is lost
   */
  public void init(boolean isForRestore, Consumer<InitOutcome> asker) {
    joining.init(isForRestore, asker);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Reports reports -> relay(from, reports);
      case MapOffered offer -> consider(from, offer);
      case MapWanted wanted -> offerMap(from, wanted);
      case ReportWanted wanted -> reportDirectly(from, wanted);
      case Echo echo when echo.getReturning() && isAtSite() -> siteSurvey.returned(from, echo);
      case Echo echo -> surveyor.receive(from, echo);
      case Answer answer -> groupClient.answered(answer);
      case Leader leader -> groupClient.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    groupClient.linkLost(node);
    uplink.linkLost(node);
  }

  private boolean isAtSite() {
    return context.layout().isSite(context.self().getRegion());
  }

  private void tick() {
    groupClient.tick();
    if (copy.version() == 0) {
      joining.tick();
      return;
    }
    surveyor.tick();
    siteSurvey.tick();
    uplink.tick();
    if (isReportDue()) {
      reportedNanos = context.nanoTime();
      lastNews = news();
      uplink.send(
          bundle().addAllReports(dependents.takeReports()).addReports(report(lastNews)).build());
    }
  }

  private boolean isReportDue() {
    long nowNanos = context.nanoTime();
    long sinceNanos = nowNanos - reportedNanos;
    if (sinceNanos < Cadence.nanos(context.layout()) / 3) {
      return false;
    }
    // While the map is changing, the next change is likely to wait for what we have to say.
    boolean isEager = nowNanos - mapChangedNanos < EAGER_NANOS;
    return sinceNanos >= REPORT_NANOS
        || dependents.haveReports()
        || (isEager && !news().equals(lastNews));
  }

  /** The part of a report that the coordinator acts on. */
  private Report news() {
    return owner
        .duties()
        .addAllDistances(surveyor.findings())
        .addAllNearestRegions(siteSurvey.findings())
        .build();
  }

  private Report report(Report news) {
    return news.toBuilder()
        .setNode(context.self())
        .setMapVersion(copy.version())
        .setVitals(owner.vitals())
        .build();
  }

  private Reports.Builder bundle() {
    return Reports.newBuilder()
        .setMapVersion(copy.soundVersion())
        .setNeedsIdSecret(IdSecrets.isNeededBy(context.self()));
  }

  private void reportDirectly(Address asker, ReportWanted wanted) {
    context.outbox().send(asker, bundle().addReports(report(news())).build());
    // A node that asks on an operator's behalf says nothing about the way our reports take.
    if (!wanted.getIsForOperator()) {
      uplink.doubt();
    }
  }

  private void relay(Address from, Reports reports) {
    // An edge or a host may not pass on reports, and its own would be dropped along with them.
    if (copy.version() > 0 && mayPassOnMap(context.self())) {
      dependents.receive(from, reports);
    }
    if (context.layout().node(from.node()).filter(Member::mayPassOnMap).isPresent()) {
      fetchIfBehind(from.node(), reports.getMapVersion());
    }
  }

  /** With certificates, a map from an edge or a host would be dropped. */
  public static boolean mayPassOnMap(NodeInfo node) {
    return node.getRolesList().contains(Role.STORE)
        || node.getRolesList().contains(Role.COORDINATOR);
  }

  private void offerMap(Address to, MapWanted wanted) {
    context
        .outbox()
        .send(
            to,
            copy.version() == 0
                ? joining.noMap()
                : copy.since(wanted.getVersion(), wanted.getNeedsIdSecret())
                    .setWasAwaited(joining.wasFoundingAwaitedBy(wanted))
                    .build());
  }

  private void consider(Address from, MapOffered offer) {
    if (offer.hasNode()) {
      if (copy.version() == 0) {
        joining.hasNoMap(offer);
      }
      return;
    }
    if (offer.hasOrder()) {
      if (copy.version() == 0) {
        joining.obey(offer.getOrder());
      }
      return;
    }
    if (copy.version() == 0 && !joining.mayTake(from.node(), offer)) {
      return;
    }
    if (from.equals(Address.member(from.node()))) {
      uplink.heardFrom(from.node());
    }
    if (copy.take(offer)) {
      mapChangedNanos = context.nanoTime();
      joining.concludeFoundings();
      uplink.mapChanged();
      dependents.mapChanged();
    }
    offer.getAnswersList().forEach(this::answered);
    fetchIfBehind(from.node(), offer.getVersion());
  }

  private void answered(ReportAnswer answer) {
    if (!answer.getNode().equals(context.self().getId())) {
      dependents.passDown(answer);
    } else if (!answer.getRefusal().isEmpty()) {
      owner.refuse(answer.getRefusal());
    } else {
      answer.getSurveysList().forEach(owner::measureShares);
    }
  }

  private void fetchIfBehind(String node, long theirs) {
    if (theirs > copy.version() && context.nanoTime() - fetchedNanos >= REPORT_NANOS) {
      fetchedNanos = context.nanoTime();
      MapWanted wanted = IdSecrets.requestOf(context.self(), copy.soundVersion());
      context.outbox().send(Address.member(node), wanted);
    }
  }

  private final class UplinkListener implements Uplink.Listener {
    @Override
    public void answered(MapOffered answer) {
      String leader = groupClient.leaders().guess(Layout.MAP_GROUP).orElseThrow();
      consider(Address.replica(leader, Layout.MAP_GROUP), answer);
    }

    @Override
    public void rerouted() {
      reportedNanos = context.nanoTime() - REPORT_NANOS;
    }

    @Override
    public void stranded() {
      joining.askNextSeed(copy.soundVersion());
    }
  }
}
