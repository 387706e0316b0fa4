package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.Methods;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object changes its owner or its code without any fault, and its sockets notice nothing. */
class SocketsThroughChangesTest {
  interface NextJar {
    final class Club extends DurableObject {
      private final Cell<Integer> visits = cell("visits", 0);

      public void visit() {
        visits.set(visits.get() + 1);
      }

      @ReadOnly
      public int visits() {
        return visits.get();
      }
    }
  }

  private static final String CLUB = "club/x";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void objectMoves_eachReadSeesJustTheWritesBeforeIt(int seed) {
    var bench = new Workbench(seed, NextJar.Club.class);
    SimNode edge = bench.cluster.edges.get(1);
    var guest = new Guest(bench.cluster, edge, CLUB, "");
    bench.world.runFor(3000);
    List<Result> moves = new ArrayList<>();
    Map<Integer, String> reads = new TreeMap<>();

    for (int i = 0; i < 100; i++) {
      int writes = i;
      guest.call("visits", Map.of(), result -> reads.put(writes, result.value().toStringUtf8()));
      guest.call("visit", Map.of(), _ -> {});
      if (i == 20) {
        bench.cluster.laneOf(edge).move(CLUB, "c", moves::add);
      }
      bench.world.runFor(20);
    }
    bench.world.runFor(10_000);

    assertThat(moves).extracting(Result::code).containsExactly(Code.OK);
    assertThat(reads)
        .hasSize(100)
        .allSatisfy((writes, read) -> assertThat(read).isEqualTo(writes.toString()));
  }

  @Test
  void onConnectIsRemovedWhileASocketJoins_itIsAdmitted() {
    var bench = new Workbench(1, Club.class);
    Application next = Application.of(NextJar.Club.class);
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals(Methods.CONNECT)) {
            bench.cluster.network.tap = _ -> {};
            bench.cluster.otherTypes = next::type;
            bench.world.after(0, () -> bench.cluster.hosts.forEach(bench::restart));
          }
        };

    var guest = new Guest(bench.cluster, bench.cluster.edges.get(1), CLUB, "guess");
    bench.world.runFor(20_000);

    assertThat(guest.refusal).isNull();
    assertThat(guest.isAdmitted).isTrue();
  }

  @Test
  void anotherJoinIsOutWhenASocketIsAdmitted_itsBacklogDoesNotWaitForThat() {
    var bench = new Workbench(1, Club.class);
    bench.call(CLUB, "announce", Map.of("times", 1));
    SimNode edge = bench.cluster.edges.get(1);
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Events events && events.getDirectCount() > 0) {
            bench.world.after(
                0,
                () -> {
                  bench.cluster.hosts.forEach(SimNode::freeze);
                  var _ = new Guest(bench.cluster, edge, CLUB, "secret");
                });
          }
        };

    var guest = new Guest(bench.cluster, edge, CLUB, "secret");
    bench.world.runFor(3000);

    assertThat(guest.events).isEqualTo(2);
  }
}
