package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Connection;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.wire.Events;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A socket that may have missed a message for it in particular is told so. */
class MissedMessagesTest {
  /** Counts aloud to each socket, from 1. The password says how far it counts as it admits one. */
  public static final class Teacher extends DurableObject {
    private final DurableMap<Integer> counts = map("counts", Integer.class);

    @Override
    protected void onConnect(Connection connection) {
      counts.put(connection.socket(), 0);
      for (int left = Integer.parseInt(connection.parameters().get("password")); left > 0; left--) {
        countTo(connection.socket());
      }
    }

    public void count() {
      counts.all().keySet().forEach(this::countTo);
    }

    /** The messages are then part of a transaction. */
    public void haveCounted(String name) {
      object(Teacher.class, name).call(Teacher::count);
    }

    @ReadOnly
    public Map<String, Integer> counts() {
      return counts.all();
    }

    private void countTo(String socket) {
      counts.put(socket, counts.get(socket) + 1);
      sendTo(socket, counts.get(socket).toString());
    }
  }

  private static final String ROOM = "teacher/x";

  private final Workbench bench = new Workbench(1, Teacher.class);

  @Test
  void underAnyFaults_everyGapHasItsNotice() {
    long seeds = Long.getLong("seeds", 150);

    long gaps = LongStream.rangeClosed(1, seeds).parallel().map(MissedMessagesTest::storm).sum();

    assertThat(gaps).isGreaterThan(seeds / 2);
  }

  /** Returns how many gaps there were. */
  static long storm(long seed) {
    var bench = new Workbench(seed, Teacher.class);
    World world = bench.world;
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(2000);
    List<Guest> guests = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      SimNode edge = world.pick(bench.cluster.edges);
      if (edge.isRunning() && world.chance(0.05)) {
        guests.add(new Guest(bench.cluster, edge, ROOM, "" + world.random.nextInt(3)));
      } else if (world.chance(0.3)) {
        bench.send("teacher/head", "haveCounted", Map.of("name", "x"), "", _ -> {});
      } else {
        bench.send(ROOM, "count", Map.of(), "", _ -> {});
      }
      world.runFor(world.random.nextInt(200));
    }
    nemesis.mendAll();
    world.runFor(40_000);

    JsonNode counts = bench.call(ROOM, "counts", Map.of());
    long gaps = 0;
    for (Guest guest : guests.stream().filter(Guest::canCall).toList()) {
      List<Integer> found = gapsIn(guest, counts.path(guest.seat.id()).asInt());
      assertThat(guest.missedAfter).as("seed %d", seed).containsAll(found);
      gaps += found.size();
    }
    return gaps;
  }

  /** For each gap, how many messages the guest had got before it. */
  private static List<Integer> gapsIn(Guest guest, int lastSent) {
    List<Integer> numbers = new ArrayList<>(List.of(0));
    guest.messages.forEach(text -> numbers.add(Integer.parseInt(text)));
    numbers.add(lastSent + 1);
    return IntStream.range(0, numbers.size() - 1)
        .filter(i -> numbers.get(i + 1) != numbers.get(i) + 1)
        .boxed()
        .toList();
  }

  @Test
  void oneIsDroppedWithoutTheLinkBeingLost_theNoticeComesBeforeTheNext() {
    Guest guest = join(1);

    bench.cluster.network.loses = Events.class::isInstance;
    count();
    bench.cluster.network.loses = _ -> false;
    count();
    count();

    assertThat(guest.messages).containsExactly("1", "3", "4");
    assertThat(guest.missedAfter).containsExactly(1);
  }

  @Test
  void theVeryFirstIsLostWithItsOwner_theSocketIsTold() {
    Guest guest = join(0);

    bench.cluster.network.loses = Events.class::isInstance;
    count();
    bench.restartHosts();
    bench.world.runFor(10_000);

    assertThat(guest.messages).isEmpty();
    assertThat(guest.missedAfter).containsExactly(0);
  }

  @Test
  void moreAreSentDuringItsAdmissionThanAreKept_theSocketIsTold() {
    Guest guest = join(17);

    assertThat(guest.messages).hasSize(16);
    assertThat(guest.missedAfter).containsExactly(16);
  }

  @Test
  void nothingCanHaveBeenLost_noSocketIsTold() {
    Guest first = join(0);
    bench.restartHosts();
    bench.world.runFor(10_000);
    count();
    Guest second = join(16);
    count();

    assertThat(first.messages).containsExactly("1", "2");
    assertThat(second.messages).hasSize(17);
    assertThat(List.of(first, second)).allMatch(it -> it.missedAfter.isEmpty());
  }

  private Guest join(int greetings) {
    var guest = new Guest(bench.cluster, bench.cluster.edges.getFirst(), ROOM, "" + greetings);
    bench.world.runFor(3000);
    return guest;
  }

  private void count() {
    bench.call(ROOM, "count", Map.of());
    bench.world.runFor(1000);
  }
}
