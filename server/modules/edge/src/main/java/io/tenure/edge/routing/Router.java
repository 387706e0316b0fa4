package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import io.tenure.cluster.Layout;
import io.tenure.edge.admission.Budgets;
import io.tenure.flow.Limiter;
import io.tenure.flow.ReadQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a lane's calls share, and the place where they wait out a failover. */
public final class Router {
  private static final int SERVING_SLOTS = 1024;

  private record Serving(int shard, long tenancy, Peer peer) {}

  public final Context context;
  public final OpenCalls calls;
  public final Hints hints;
  public final Limiter recentEvents;
  public final ReadQueue eventFetches;
  public final Homes homes;
  public final Hosts hosts;
  public final Rosters rosters;
  final Candidates candidates;
  final Guesses guesses;
  final Takeovers takeovers;
  final NewNames newNames = new NewNames();
  final Counter redirects;
  final Counter retries;
  final SharedReads gets;
  public final SharedReads socketReads;

  /** The tenancies that were found to serve, as of one version of map, rosters and ways. */
  private final Serving[] serving = new Serving[SERVING_SLOTS];

  private Layout judgedLayout;
  private int judgedRosters;
  private int judgedWays;

  /** By the tenancy that they wait for, so that a tick looks at each dead host once. */
  private final Map<Hint, List<RoutedCall>> parked = new LinkedHashMap<>();

  public Router(
      Context context,
      OpenCalls calls,
      Hints hints,
      Homes homes,
      Hosts hosts,
      Rosters rosters,
      Budgets budgets) {
    this.recentEvents = budgets.events().newLimiter();
    this.eventFetches = new ReadQueue(budgets.fetches().newLimiter());
    this.context = context;
    this.calls = calls;
    this.hints = hints;
    this.homes = homes;
    this.hosts = hosts;
    this.rosters = rosters;
    this.candidates = new Candidates(context, hosts, rosters);
    this.guesses = new Guesses(context, candidates, hosts);
    this.takeovers = new Takeovers(context.loop(), calls.admission::expectBacklog);
    this.redirects = context.meters().counter("tenure.edge.redirects");
    this.retries = context.meters().counter("tenure.edge.retries");
    this.gets =
        new SharedReads(context.loop(), context.meters().counter("tenure.edge.shared.gets"));
    this.socketReads =
        new SharedReads(
            context.loop(), context.meters().counter("tenure.edge.shared.socket.reads"));
  }

  /** Whether the hint names a tenancy that is not known to have ended. */
  boolean isHeld(Hint hint) {
    return hint.namesHost()
        && !rosters.hasEnded(hint)
        && !context.layout().hasRetired(hint.shard());
  }

  /** The hint names a living tenancy whose host has just stopped serving, so nobody can. */
  private boolean isBlocked(Hint hint) {
    return isHeld(hint) && !hosts.isCutOff(hint.host()) && hasStopped(hint);
  }

  /**
   * The hint's host, if its tenancy seems to serve, and otherwise null. Nearly every call asks, so
   * what depends on the map and the rosters is remembered until they change.
   */
  @SuppressWarnings("ReferenceEquality")
  Peer servingOwnerOf(Hint hint) {
    if (context.layout() != judgedLayout
        || rosters.version() != judgedRosters
        || hosts.waysVersion() != judgedWays) {
      judgedWays = hosts.waysVersion();
      judgedLayout = context.layout();
      judgedRosters = rosters.version();
      Arrays.fill(serving, null);
    }
    int slot = (int) (hint.shard() * 61L + hint.tenancy()) & (SERVING_SLOTS - 1);
    Serving known = serving[slot];
    if (known != null
        && known.shard() == hint.shard()
        && known.tenancy() == hint.tenancy()
        && known.peer().host.equals(hint.host())
        && !known.peer().pulse.isDown()) {
      return known.peer();
    }
    if (!isHeld(hint) || hosts.isCutOff(hint.host()) || hasStopped(hint)) {
      return null;
    }
    serving[slot] = new Serving(hint.shard(), hint.tenancy(), hosts.peerOf(hint.host()));
    return serving[slot].peer();
  }

  /** Whether the process that has the hint's tenancy seems to be gone. */
  private boolean hasStopped(Hint hint) {
    return hosts.isDown(hint.host()) || rosters.isOrphaned(hint);
  }

  void park(RoutedCall routedCall, Hint hint) {
    var tenancy = new Hint(hint.shard(), hint.host(), hint.tenancy(), 0);
    parked.computeIfAbsent(tenancy, _ -> new ArrayList<>()).add(routedCall);
  }

  /** Sends on whatever no longer has to wait. */
  public void unpark() {
    for (Hint tenancy : List.copyOf(parked.keySet())) {
      List<RoutedCall> waiting = parked.get(tenancy);
      if (waiting.getFirst().isFinished()) {
        waiting.removeIf(RoutedCall::isFinished);
      }
      if (isBlocked(tenancy) && !waiting.isEmpty()) {
        hosts.troubleAt(tenancy.shard());
      } else {
        parked.remove(tenancy).forEach(RoutedCall::route);
      }
    }
  }

  /** Whether a client's {@code Tenure-Home} names a region that the cluster does not have. */
  public boolean isUnknownRegion(String home) {
    return !home.isEmpty() && !context.layout().isRegionOrSite(home);
  }

  public String unknownRegionDetail() {
    return "Tenure-Home must be one of " + context.layout().regions();
  }
}
