package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import io.tenure.edge.admission.Budgets;
import io.tenure.flow.Limiter;
import io.tenure.flow.ReadQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * What a lane's {@link RoutedCall journeys} share, and the place where they wait out a failover.
 */
public final class Router {
  private static final int LEAST_RESENDS_PER_PASS = 64;

  /** If other work makes the passes long, resends still go at 5,000 a second. */
  private static final long NANOS_PER_RESEND = 200_000;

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
  final NewNames newNames = new NewNames();
  final Counter redirects;
  final Counter retries;
  public final Counter sharedSocketReads;

  /** By the tenancy that they wait for, so that a tick looks at each dead host once. */
  private final Map<Hint, List<RoutedCall>> parked = new LinkedHashMap<>();

  private final Queue<RoutedCall> awaitingResend = new ArrayDeque<>();
  private int resendsInPass;
  private int resendsPerPass = LEAST_RESENDS_PER_PASS;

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
    this.guesses = new Guesses(context, candidates);
    this.redirects = context.meters().counter("tenure.edge.redirects");
    this.retries = context.meters().counter("tenure.edge.retries");
    this.sharedSocketReads = context.meters().counter("tenure.edge.shared.socket.reads");
  }

  /** The hint names a living tenancy whose host has just stopped serving, so nobody can. */
  private boolean isBlocked(Hint hint) {
    return !rosters.hasEnded(hint)
        && !hosts.isCutOff(hint.host())
        && hasStopped(hint)
        && !context.layout().hasRetired(hint.shard());
  }

  /** Whether the process that has the hint's tenancy seems to be gone. */
  boolean hasStopped(Hint hint) {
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
        parked.remove(tenancy).forEach(this::resend);
      }
    }
  }

  /**
   * A failover frees thousands of calls at once. They go a few in each pass of the loop, so that
   * the lane goes on serving its other calls.
   */
  void resend(RoutedCall call) {
    if (resendsInPass == resendsPerPass) {
      awaitingResend.add(call);
      return;
    }
    if (resendsInPass++ == 0) {
      // A loop reads its sockets before it runs a timer, but not before it runs a further task.
      long beganNanos = context.nanoTime();
      context.loop().after(1, () -> beginPass(context.nanoTime() - beganNanos));
    }
    call.route();
  }

  private void beginPass(long lastPassNanos) {
    resendsInPass = 0;
    long due = Math.min(lastPassNanos / NANOS_PER_RESEND, awaitingResend.size());
    resendsPerPass = Math.max(LEAST_RESENDS_PER_PASS, (int) due);
    while (resendsInPass < resendsPerPass && !awaitingResend.isEmpty()) {
      resend(awaitingResend.remove());
    }
  }

  /** Whether a client's {@code Tenure-Home} names a region that the cluster does not have. */
  public boolean isUnknownRegion(String home) {
    return !home.isEmpty() && !context.layout().regions().contains(home);
  }

  public String unknownRegionDetail() {
    return "Tenure-Home must be one of " + context.layout().regions();
  }
}
