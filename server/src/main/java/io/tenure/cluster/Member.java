package io.tenure.cluster;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Echo;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A node's membership of the cluster: it gets the map from a seed, then reports to the coordinator
 * and takes newer maps from it. Nothing waits for this once a node has a map.
 */
public final class Member implements Receiver {
  /** What the rest of the node does for, and hears from, its membership. */
  public interface Owner {
    /** The seeds that have answered so far, this node included if it is one. */
    Collection<NodeInfo> seedsMet();

    int seedCount();

    /** No seed has a map, so this coordinator and its two fellows start a new cluster. */
    void found(List<NodeInfo> founders);

    /** The layout of this node's context must be the new one when this returns. */
    void adopt(ClusterMap map);

    List<Report.Led> groupsLed();

    /** This node can never be part of the cluster as it was started. */
    void refuse(String why);
  }

  private static final int REGIONS_NEEDED = 3;
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long REPORT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long EAGER_NANOS = Duration.ofSeconds(5).toNanos();

  private final Context context;
  private final Owner owner;
  private final Asker asker;
  private final Surveyor surveyor;
  private final Map<String, NodeInfo> seedsWithoutMap = new TreeMap<>();
  private boolean founding;
  private long reportedNanos;
  private long mapChangedNanos;
  private long reportCount;
  private boolean reportIsOut;

  public Member(Context context, Owner owner) {
    this.context = context;
    this.owner = owner;
    this.asker = new Asker(context);
    this.surveyor = new Surveyor(context);
    this.mapChangedNanos = context.nanoTime();
    this.reportedNanos = context.nanoTime() - REPORT_NANOS;
    context.loop().every(TICK, this::tick);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case MapWanted _ -> offerMap(from);
      case MapOffered offer -> consider(offer);
      case Echo echo -> surveyor.receive(from, echo);
      case Answer answer -> asker.answered(answer);
      case Leader leader -> asker.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    asker.linkLost(node);
  }

  private void tick() {
    asker.tick();
    long nowNanos = context.nanoTime();
    if (version() == 0) {
      askSeeds();
      return;
    }
    surveyor.tick();
    // While the map is changing, more changes are likely to follow.
    boolean eager = !reportIsOut && nowNanos - mapChangedNanos < EAGER_NANOS;
    if (eager || nowNanos - reportedNanos >= REPORT_NANOS) {
      if (reportIsOut) {
        // The coordinator may have moved to nodes that our map does not name.
        askSeeds();
      }
      report();
    }
  }

  private void askSeeds() {
    for (NodeInfo seed : owner.seedsMet()) {
      context.outbox().send(Address.member(seed.getId()), MapWanted.getDefaultInstance());
    }
  }

  private void offerMap(Address to) {
    MapOffered offer =
        MapOffered.newBuilder().setNode(context.self()).setMap(context.layout().map()).build();
    context.outbox().send(to, offer);
  }

  private void consider(MapOffered offer) {
    adoptIfNewer(offer.getMap());
    if (version() > 0 || founding || !context.self().getRolesList().contains(Role.COORDINATOR)) {
      return;
    }
    seedsWithoutMap.put(offer.getNode().getId(), offer.getNode());
    if (seedsWithoutMap.size() == owner.seedCount()) {
      found();
    }
  }

  private void found() {
    List<NodeInfo> founders =
        seedsWithoutMap.values().stream()
            .filter(seed -> seed.getRolesList().contains(Role.COORDINATOR))
            .toList();
    var regions = new TreeSet<>(founders.stream().map(NodeInfo::getRegion).toList());
    founding = true;
    if (founders.size() != REGIONS_NEEDED || regions.size() != REGIONS_NEEDED) {
      owner.refuse(
          "a cluster needs three regions, with one coordinator in each among the seeds;"
              + " these seeds have %d in the regions %s".formatted(founders.size(), regions));
    } else if (seedsWithoutMap.containsKey(context.self().getId())) {
      owner.found(founders);
    }
  }

  private void report() {
    Report report =
        Report.newBuilder()
            .setNode(context.self())
            .setMapVersion(version())
            .addAllLed(owner.groupsLed())
            .addAllDistances(surveyor.findings())
            .build();
    long number = ++reportCount;
    reportIsOut = true;
    reportedNanos = context.nanoTime();
    asker.ask(
        Layout.MAP_GROUP,
        Question.newBuilder().setReport(report),
        () -> number == reportCount,
        answer -> reported(answer.getReport()));
  }

  private void reported(ReportAnswer answer) {
    reportIsOut = false;
    if (answer.getRefusal().isEmpty()) {
      adoptIfNewer(answer.getMap());
    } else {
      owner.refuse(answer.getRefusal());
    }
  }

  private void adoptIfNewer(ClusterMap map) {
    boolean isOurs = version() == 0 || map.getCluster().equals(context.layout().map().getCluster());
    if (isOurs && map.getVersion() > version()) {
      mapChangedNanos = context.nanoTime();
      owner.adopt(map);
    }
  }

  private long version() {
    return context.layout().map().getVersion();
  }
}
