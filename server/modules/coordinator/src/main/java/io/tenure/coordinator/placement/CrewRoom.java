package io.tenure.coordinator.placement;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.Report;
import io.tenure.wire.Vitals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What one shard costs its hosts, and how much room they have for more, at one moment. Loads and
 * room are in percent of one core.
 */
final class CrewRoom {
  /** An heir has the backlog of the seconds without an owner to run, besides the new calls. */
  private static final int BURST = 2;

  /**
   * With fewer calls, only a part of a host's use of the CPU is put down to them. So few calls to
   * TypeScript or SQL can already be half of what a small host serves.
   */
  private static final int LEAST_CALLS_PER_SECOND = 100;

  /**
   * Even a full machine gives some time to further work. So hosts that are all full count alike.
   */
  private static final double LEAST_ROOM_PER_CORE = 2;

  /** A host may claim any number. */
  private static final int MOST_PERCENT = 100_000;

  private static final int HIGHEST_WEIGHT = 100;

  private enum Place {
    HOME,
    REFUGE,
    BEYOND
  }

  /** The usual weight is the one that it has as an heir if the map says nothing of room. */
  private record Hand(
      int index, Place place, int usualWeight, int calls, double load, double room) {
    boolean isAtHome() {
      return place == Place.HOME;
    }
  }

  private final List<Hand> hands;
  private final List<Hand> home;
  private final List<Hand> standbys;

  private CrewRoom(List<Hand> hands) {
    this.hands = hands;
    this.home = those(Hand::isAtHome);
    this.standbys = those(hand -> !hand.isAtHome());
  }

  /** Empty while a host is silent, or the shard's objects are not served at home. */
  static Optional<CrewRoom> of(
      GroupOrBuilder shard, Map<String, Integer> shardsByHost, Census census, Layout layout) {
    List<Hand> hands = new ArrayList<>();
    for (String host : shard.getHostsList()) {
      Report report = census.freshReportOf(host).orElse(Report.getDefaultInstance());
      if (!report.getVitals().hasRoomPercent()) {
        return Optional.empty();
      }
      int index = hands.size();
      int weight = index < shard.getWeightsCount() ? shard.getWeights(index) : 0;
      boolean isAtHome = layout.regionOf(host).equals(shard.getHome());
      Place abroad = weight > 0 ? Place.REFUGE : Place.BEYOND;
      int calls = report.getTrafficOrDefault(shard.getId(), 0);
      hands.add(
          new Hand(
              index,
              isAtHome ? Place.HOME : abroad,
              isAtHome ? 1 : weight,
              calls,
              loadOf(calls, report),
              roomOf(report) / shardsByHost.get(host)));
    }
    return Optional.of(new CrewRoom(hands)).filter(CrewRoom::isServedAtHome);
  }

  private static double loadOf(int calls, Report report) {
    double allCalls = report.getTrafficMap().values().stream().mapToDouble(it -> it).sum();
    int used = Math.clamp(report.getVitals().getCpuPercent(), 0, MOST_PERCENT);
    return used * (calls / Math.max(allCalls, LEAST_CALLS_PER_SECOND));
  }

  /** A node that is not ready is catching up or warming up, and needs its cores for that. */
  private static double roomOf(Report report) {
    Vitals vitals = report.getVitals();
    int idle = vitals.getObstacle().isEmpty() ? vitals.getRoomPercent() : 0;
    return Math.clamp(idle + LEAST_ROOM_PER_CORE * report.getNode().getCores(), 1, MOST_PERCENT);
  }

  private boolean isServedAtHome() {
    return sum(standbys, Hand::calls) <= sum(home, Hand::calls) / 10;
  }

  /** One for each host, or none if the usual division leaves every heir enough room. */
  List<Integer> heirWeights() {
    double largestLoad = home.stream().mapToDouble(Hand::load).max().orElse(0);
    boolean isHomeTight =
        home.size() > 2
            && home.stream().anyMatch(it -> it.room < BURST * largestLoad / (home.size() - 1));

    double need = BURST * sum(home, Hand::load);
    boolean isRefugeTight =
        standbys.stream().anyMatch(it -> it.room < need * part(it, standbys, List.of()));
    // Objects beyond the refuge are farther from their callers, so only the excess goes there.
    double excess = need - sum(those(it -> it.place == Place.REFUGE), Hand::room);
    double roomBeyond = sum(those(it -> it.place == Place.BEYOND), Hand::room);

    ToDoubleFunction<Hand> usedRoom =
        hand ->
            switch (hand.place) {
              case HOME -> isHomeTight ? hand.room : 0;
              case REFUGE -> isRefugeTight ? hand.room : 0;
              case BEYOND -> hand.room * Math.clamp(excess / roomBeyond, 0, 1);
            };
    double most = hands.stream().mapToDouble(usedRoom).max().orElse(0);
    return most == 0
        ? List.of()
        : hands.stream()
            .map(hand -> (int) Math.ceil(HIGHEST_WEIGHT * usedRoom.applyAsDouble(hand) / most))
            .toList();
  }

  /** The part of a lost host's or region's load that the two would give to different heirs. */
  double partRedirected(List<Integer> before, List<Integer> after) {
    return Math.max(partRedirected(home, before, after), partRedirected(standbys, before, after));
  }

  private static double partRedirected(
      List<Hand> heirs, List<Integer> before, List<Integer> after) {
    return sum(heirs, it -> Math.abs(part(it, heirs, before) - part(it, heirs, after))) / 2;
  }

  private static double part(Hand heir, List<Hand> heirs, List<Integer> weights) {
    double all = weights.isEmpty() ? 0 : sum(heirs, it -> weights.get(it.index));
    return all > 0
        ? weights.get(heir.index) / all
        : heir.usualWeight / Math.max(1, sum(heirs, Hand::usualWeight));
  }

  private List<Hand> those(Predicate<Hand> which) {
    return hands.stream().filter(which).toList();
  }

  private static double sum(List<Hand> some, ToDoubleFunction<Hand> each) {
    return some.stream().mapToDouble(each).sum();
  }
}
