package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A socket goes on calling while its object is out of reach, so its calls are of every age. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class SocketAfterOutageTest {
  private static final String OBJECT = "till/x";
  private static final int MILLIS_PER_CALL = 20;

  private final Workbench bench;
  private final SortedMap<Integer, Code> codes = new TreeMap<>();
  private SimSocket socket;
  private int sent;

  SocketAfterOutageTest(long seed) {
    bench = new Workbench(seed, Till.class);
  }

  @BeforeEach
  void connectFromAfar() {
    bench.cluster.network.hasHiccups = false;
    bench.call(OBJECT, "add", Map.of());
    SimNode edge = bench.cluster.edges.getLast();
    socket = new SimSocket(OBJECT, edge, OptionalLong.empty(), 0);
    socket.seat = bench.cluster.laneOf(edge).join(OBJECT, "", socket.after, socket);
    callFor(2000);
  }

  /** The oldest call expires at the host, and that voids all the calls behind it. */
  @Test
  void outageOutlastsTheDeadline_everyCallThatComesAfterItSucceeds() {
    callThroughOutageOf(12_000);
    int firstAfter = sent;

    callFor(15_000);
    int end = sent;
    callFor(3000);

    assertThat(codes.subMap(firstAfter, end).values())
        .hasSize(end - firstAfter)
        .containsOnly(Code.OK);
  }

  @Test
  void outageEndsInTime_noCallFails() {
    callThroughOutageOf(6000);
    bench.world.runFor(4000);

    assertThat(codes.values()).hasSize(sent).containsOnly(Code.OK);
  }

  private void callThroughOutageOf(int millis) {
    bench.cluster.network.loses = it -> it instanceof Call;
    bench.cluster.hosts.forEach(host -> bench.cluster.network.reset(socket.edge, host));
    callFor(millis);
    bench.cluster.network.loses = _ -> false;
    bench.cluster.hosts.forEach(host -> bench.cluster.network.reset(socket.edge, host));
  }

  private void callFor(int millis) {
    for (int passed = 0; passed < millis; passed += MILLIS_PER_CALL) {
      int number = sent++;
      socket.seat.call(
          "add",
          ByteString.copyFromUtf8("{}"),
          "key-" + number,
          socket.caller,
          result -> codes.put(number, result.code()));
      bench.world.runFor(MILLIS_PER_CALL);
    }
  }
}
