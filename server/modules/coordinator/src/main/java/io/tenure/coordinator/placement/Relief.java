package io.tenure.coordinator.placement;

import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a host a smaller part of its region's objects while it is late and its neighbours have
 * room, as when other tenants take half of its machine.
 *
 * <p>One that cannot keep up gets less than it has shown that it serves, since it has a backlog to
 * work off. One that is {@linkplain PausedHosts paused} keeps only what its neighbours cannot take.
 * A flood would only follow its objects, so a host that serves far more than its part keeps them.
 * So does every host when most are busy. A new coordinator starts afresh, which costs little, since
 * objects go back only as fast as their host keeps up. See journal/slow-hosts.md and
 * journal/lateness.md.
 */
public final class Relief {
  private static final Logger log = LoggerFactory.getLogger(Relief.class);

  /** Parts are in quarters of the usual one. */
  private static final int WHOLE = 4;

  private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A collection or a failover's backlog is over sooner. */
  private static final int SAMPLES_BEHIND = 5;

  private static final double WEIGHT_OF_A_SAMPLE = 0.4;

  /** The objects of the last step have mostly moved by then. */
  private static final long STEP_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long SHORTEST_CALM_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long LONGEST_CALM_NANOS = Duration.ofMinutes(16).toNanos();

  /** Of each core. */
  private static final int LEAST_ROOM_PERCENT = 10;

  /** Of what it serves while it is behind. Its busiest callers wait until the backlog is gone. */
  private static final double LOAD_TO_KEEP = 0.85;

  private static final double FLOODED_TIMES_ITS_PART = 2;

  private static final class State {
    int quarters = WHOLE;

    /** The most that it gets while it is paused. */
    int quartersIfPaused = WHOLE;

    int samplesBehind;
    long behindNanos;
    long changedNanos;
    boolean wasRaised;

    /** Calls a second for each core, over the last few samples. */
    double served;

    /** How long it must keep up before it gets a quarter back. Each relapse doubles it. */
    long calmNanos = SHORTEST_CALM_NANOS;
  }

  private final Map<String, State> states = new HashMap<>();
  private final Map<String, PausedHosts> pausedByRegion = new HashMap<>();
  private long sampledNanos = Long.MIN_VALUE / 2;

  /** The part of its usual objects that the host is to have. */
  public double partOf(String host) {
    State state = states.get(host);
    return state == null ? 1 : (double) Math.min(state.quarters, state.quartersIfPaused) / WHOLE;
  }

  public void note(Census census, Workforce workforce) {
    if (census.nowNanos() - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    sampledNanos = census.nowNanos();
    states.keySet().removeIf(workforce::isGone);
    for (Map.Entry<String, List<String>> hosts : workforce.fit(Role.HOST).entrySet()) {
      List<Report> region =
          hosts.getValue().stream().map(census::freshReportOf).flatMap(Optional::stream).toList();
      PausedHosts paused = pausedByRegion.computeIfAbsent(hosts.getKey(), _ -> new PausedHosts());
      paused.note(region, workforce.layout);
      region.forEach(host -> noteServed(host, workforce));
      region.forEach(host -> review(host, region, workforce));
      region.forEach(host -> reviewPauses(host, region, paused, workforce));
    }
  }

  private void reviewPauses(
      Report host, List<Report> region, PausedHosts paused, Workforce workforce) {
    State state = states.get(idOf(host));
    int quarters = paused.isPaused(idOf(host)) ? state.quartersIfPaused : WHOLE;
    if (paused.isPaused(idOf(host)) && quarters == WHOLE && !fillsItsCores(host, workforce)) {
      List<Report> helpers =
          helpersIn(region, workforce).stream().filter(it -> !paused.isSuspect(idOf(it))).toList();
      // The helpers' reports do not show the load of a move that has only just begun.
      long relieved = region.stream().filter(it -> partOf(idOf(it)) < 1).count();
      if (state.served > 0 && mayPassLoadOn(host, helpers, region)) {
        quarters = WHOLE - quartersThatFit(helpers, relieved + 1);
      }
    }
    if (quarters != state.quartersIfPaused) {
      state.quartersIfPaused = quarters;
      logPartOf(host);
    }
  }

  /** Its own work may then be what keeps it waiting. */
  private static boolean fillsItsCores(Report host, Workforce workforce) {
    return host.getVitals().getCpuPercent() > 100 * workforce.cores(idOf(host)) * 2 / 3;
  }

  private List<Report> helpersIn(List<Report> region, Workforce workforce) {
    return region.stream().filter(it -> partOf(idOf(it)) == 1 && hasRoom(it, workforce)).toList();
  }

  private boolean mayPassLoadOn(Report host, List<Report> helpers, List<Report> region) {
    return 2 * helpers.size() >= region.size()
        && servedOfUsual(host, helpers) < FLOODED_TIMES_ITS_PART * partOf(idOf(host));
  }

  private double servedOfUsual(Report host, List<Report> helpers) {
    double usualCalls =
        helpers.stream().mapToDouble(it -> states.get(idOf(it)).served).average().orElse(0);
    return states.get(idOf(host)).served / Math.max(1, usualCalls);
  }

  /** The calls that reach a host say nothing of its pace while they pile up there. */
  private void noteServed(Report host, Workforce workforce) {
    State state = states.computeIfAbsent(idOf(host), _ -> new State());
    float reported = host.getVitals().getServedPerSecond();
    double sample =
        (Float.isFinite(reported) ? Math.max(0, reported) : 0) / workforce.cores(idOf(host));
    state.served += (state.served == 0 ? 1 : WEIGHT_OF_A_SAMPLE) * (sample - state.served);
  }

  private void review(Report host, List<Report> region, Workforce workforce) {
    State state = states.get(idOf(host));
    boolean isBehind = host.getVitals().getIsBehind();
    state.samplesBehind = isBehind ? state.samplesBehind + 1 : 0;
    state.behindNanos = isBehind ? sampledNanos : state.behindNanos;
    boolean isWhole = state.quarters == WHOLE;
    long sinceChangeNanos = sampledNanos - state.changedNanos;
    if (state.samplesBehind >= SAMPLES_BEHIND
        && (isWhole || state.wasRaised || sinceChangeNanos >= STEP_NANOS)) {
      lower(host, state, region, workforce);
    } else if (!isWhole
        && Math.min(sinceChangeNanos, sampledNanos - state.behindNanos) >= state.calmNanos
        && hasRoom(host, workforce)) {
      state.wasRaised = true;
      change(host, state, state.quarters + 1);
    }
  }

  private void lower(Report host, State state, List<Report> region, Workforce workforce) {
    List<Report> helpers = helpersIn(region, workforce);
    if (state.quarters > 1 && mayPassLoadOn(host, helpers, region)) {
      if (state.wasRaised) {
        boolean isRelapse = sampledNanos - state.changedNanos < LONGEST_CALM_NANOS;
        state.calmNanos =
            isRelapse ? Math.min(2 * state.calmNanos, LONGEST_CALM_NANOS) : SHORTEST_CALM_NANOS;
      }
      state.wasRaised = false;
      int wanted = quartersFor(LOAD_TO_KEEP * servedOfUsual(host, helpers), region.size());
      int least = state.quarters - quartersThatFit(helpers, 1);
      change(host, state, Math.clamp(Math.max(wanted, least), 1, state.quarters - 1));
    }
  }

  /** Parts are relative, so among few hosts a smaller part takes less load away. */
  private static int quartersFor(double loadOfUsual, int hosts) {
    return (int) (WHOLE * loadOfUsual * (hosts - 1) / Math.max(1, hosts - loadOfUsual));
  }

  /** How many quarters of a host's usual load would fill half of one part of these hosts' room. */
  private static int quartersThatFit(List<Report> helpers, long parts) {
    double room = helpers.stream().mapToDouble(it -> it.getVitals().getRoomPercent()).sum();
    double usual =
        helpers.stream().mapToDouble(it -> it.getVitals().getCpuPercent()).average().orElse(0);
    return (int) Math.min(WHOLE, WHOLE * room / parts / 2 / Math.max(1, usual));
  }

  private void change(Report host, State state, int quarters) {
    state.quarters = quarters;
    state.changedNanos = sampledNanos;
    logPartOf(host);
  }

  private void logPartOf(Report host) {
    int quarters = (int) (WHOLE * partOf(idOf(host)));
    log.info("Host {} now gets {}/{} of its usual objects", idOf(host), quarters, WHOLE);
  }

  private static boolean hasRoom(Report host, Workforce workforce) {
    return !host.getVitals().getIsBehind()
        && host.getVitals().getObstacle().isEmpty()
        && host.getVitals().getRoomPercent() >= LEAST_ROOM_PERCENT * workforce.cores(idOf(host));
  }

  private static String idOf(Report host) {
    return host.getNode().getId();
  }
}
