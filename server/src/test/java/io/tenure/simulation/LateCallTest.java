package io.tenure.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host judges by wall clocks whether a call was held up, and those may be wrong. */
class LateCallTest {
  private static final String TILL = "till/x";

  private final Workbench bench = new Workbench(1, Till.class);

  @ParameterizedTest
  @ValueSource(longs = {-600_000, 0, 11_000, 600_000})
  void anEdgesFirstCallWaitsForPausedHosts_itNeverRunsAndLaterCallsDo(long hostsAheadMillis) {
    bench.world.runFor(5000);
    bench.cluster.hosts.forEach(host -> host.setWallError(hostsAheadMillis));
    bench.call(TILL, "add", Map.of());
    bench.cluster.edges.forEach(SimNode::kill);
    // The edge of the home region guesses the shard. Others would wait for the directory.
    bench.cluster.edges.getFirst().start();
    bench.world.runFor(1000);
    bench.cluster.hosts.forEach(SimNode::freeze);
    bench.cluster.stores.forEach(SimNode::freeze);

    assertThat(bench.await(TILL, "add", Map.of(), "").code()).isEqualTo(Code.TIMEOUT);
    bench.world.runFor(1000);
    bench.cluster.stores.forEach(SimNode::thaw);
    bench.cluster.hosts.forEach(SimNode::thaw);
    bench.world.runFor(10_000);

    assertThat(bench.call(TILL, "total", Map.of()).asLong()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {8000, 15_000, 600_000})
  void theHostsClocksAreBehind_anEdgeLearnsThatBeforeItsCallRuns(long behindMillis) {
    bench.world.runFor(5000);
    bench.cluster.edges.forEach(edge -> edge.setWallError(0));
    bench.cluster.hosts.forEach(host -> host.setWallError(-behindMillis));
    List<Call> sent = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call) {
            sent.add(call);
          }
        };

    bench.call(TILL, "add", Map.of());

    // The attempt that ran says when it is given up by its host's clock, so a delay would show.
    long hostMillis = SimNode.trueWallMillis(bench.world) - behindMillis;
    assertThat(sent.getLast().getGivenUpWallMillis()).isBetween(hostMillis, hostMillis + 10_000);
    assertThat(bench.call(TILL, "total", Map.of()).asLong()).isOne();
  }

  /** By such a clock a call arrives in time, and has run out of it long before its turn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHostsClocksAreAlmostTenSecondsAhead_waitingCallsRunOnceAndInOrder(boolean isOnASocket) {
    bench.world.runFor(5000);
    bench.cluster.edges.forEach(edge -> edge.setWallError(0));
    bench.cluster.hosts.forEach(host -> host.setWallError(0));
    bench.call(TILL, "total", Map.of());
    SimNode edge = bench.cluster.edges.getFirst();
    var socket = new SimSocket(TILL, edge, OptionalLong.empty(), 0);
    socket.seat = bench.cluster.laneOf(edge).join(TILL, "", socket.after, socket);
    bench.world.runFor(3000);
    bench.cluster.hosts.forEach(host -> host.setWallError(9700));
    // This turn waits for its callee, and the calls below wait for this turn.
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();
    socket.seat.call("forward", copyFromUtf8("{\"to\":\"y\"}"), "", socket.caller(), _ -> {});
    bench.world.runFor(50);

    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      if (isOnASocket) {
        socket.seat.call("add", copyFromUtf8("{}"), "", socket.caller(), results::add);
      } else {
        bench.send(TILL, "add", Map.of(), "", results::add);
      }
    }
    bench.world.runFor(1000);
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(12_000);

    assertThat(results).map(Result::code).containsExactly(Code.OK, Code.OK, Code.OK);
    List<String> totals = results.stream().map(it -> it.value().toStringUtf8()).toList();
    assertThat(isOnASocket ? totals : totals.stream().sorted().toList())
        .containsExactly("1", "2", "3");
  }
}
