package io.tenure.loop;

import static io.tenure.loop.Occupancy.REVIEW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Occupancy.Load;
import io.tenure.loop.Occupancy.Moves;
import io.tenure.loop.Occupancy.Neighbour;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Four loops with sockets and three without, on threads that exist only as lists. */
class OccupancyTest {
  private final List<Load> lanes = Stream.generate(() -> newLoad(true)).limit(4).toList();
  private final List<Load> hosts = Stream.generate(() -> newLoad(false)).limit(3).toList();
  private final Map<Load, Double> wanted = new HashMap<>();
  private final Map<Occupancy, List<Load>> threads = new LinkedHashMap<>();
  private long nowNanos = -77 * REVIEW_NANOS;
  private int moved;

  OccupancyTest() {
    threads.put(
        new Occupancy(nowNanos),
        new ArrayList<>(Stream.concat(lanes.stream(), hosts.stream()).toList()));
  }

  @Test
  void aLoadThatOneThreadCanBear_staysOnOne() {
    want(0.1, 0.1);
    review(100);

    assertThat(moved).isZero();
  }

  @Test
  void aFloodComes_threeReviewsGiveEachLoopAThread_andTheyMeetAgainAfterIt() {
    want(0.9, 0.9);
    review(3);
    assertThat(threads).hasSize(7);

    want(0.05, 0.05);
    review(100);
    assertThat(threads).hasSize(1);
  }

  @Test
  void eachLoopTakesAThirdAfterAFlood_theyPairUpWithSocketsOnEachThread() {
    want(0.9, 0.9);
    review(10);

    want(0.33, 0.33);
    review(100);

    assertThat(threads.values()).hasSize(4).allMatch(it -> it.stream().anyMatch(lanes::contains));
  }

  @Test
  void aThreadIsParted_bothHalvesHaveSockets() {
    want(0.13, 0.13);
    review(100);

    assertThat(threads.values()).hasSize(2).allMatch(it -> it.stream().anyMatch(lanes::contains));
  }

  @Test
  void oneObjectIsHot_itsLoopGetsAThreadToItself() {
    want(0.1, 0.01);
    wanted.put(hosts.getLast(), 0.8);
    review(100);

    assertThat(threads.values()).hasSize(2).contains(List.of(hosts.getLast()));
  }

  @Test
  void underASteadyLoad_nothingMovesOnceItHasSettled() {
    for (int percent = 1; percent < 100; percent++) {
      want(percent / 100.0, percent / 130.0);
      review(100);
      moved = 0;
      review(50);

      assertThat(moved).as("at %d%%", percent).isZero();
    }
  }

  private static Load newLoad(boolean hasSockets) {
    var load = new Load();
    load.hasSockets = hasSockets;
    return load;
  }

  private void want(double eachLane, double eachHost) {
    lanes.forEach(it -> wanted.put(it, eachLane));
    hosts.forEach(it -> wanted.put(it, eachHost));
  }

  private void review(int times) {
    for (int i = 0; i < times; i++) {
      nowNanos += REVIEW_NANOS;
      for (List<Load> loads : threads.values()) {
        double all = Math.max(1, loads.stream().mapToDouble(wanted::get).sum());
        loads.forEach(it -> it.usedNanos = (long) (wanted.get(it) / all * REVIEW_NANOS));
      }
      List.copyOf(threads.keySet()).forEach(this::review);
    }
  }

  private void review(Occupancy thread) {
    List<Load> own = threads.get(thread);
    List<List<Load>> others = threads.values().stream().filter(it -> !it.equals(own)).toList();
    List<Neighbour> neighbours = others.stream().map(Neighbour::of).toList();
    Moves moves = thread.review(List.copyOf(own), neighbours, /* mayWiden= */ true, nowNanos);
    moves.toOthers().forEach((load, index) -> others.get(index).add(load));
    if (!moves.toNewThread().isEmpty()) {
      threads.put(new Occupancy(nowNanos), new ArrayList<>(moves.toNewThread()));
    }
    moved += moves.toOthers().size() + moves.toNewThread().size();
    own.removeIf(it -> moves.toOthers().containsKey(it) || moves.toNewThread().contains(it));
    if (own.isEmpty()) {
      threads.remove(thread);
    }
  }
}
