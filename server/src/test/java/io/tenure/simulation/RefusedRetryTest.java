package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client's call has timed out, and its retry comes while an alarm of that object keeps failing.
 */
class RefusedRetryTest {
  private static final String ORDER = "checkout/order";
  private static final String KEY = "key";

  private final Workbench bench = new Workbench(1, Checkout.class);

  @BeforeEach
  void leaveACallAndAnAlarmHalfDone() {
    setReady("order", true);
    bench.home = "c";
    setReady("courier", true);
    setReady("wallet", false);
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().endsWith("courier");
    assertThat(bench.await(ORDER, "ship", Map.of(), KEY).code()).isEqualTo(Code.TIMEOUT);
    bench.cluster.network.loses = _ -> false;
    bench.call(ORDER, "begin", Map.of("way", "unless cancelled"));
    bench.world.runFor(2500);
  }

  @Test
  void retryCameOverHttp_anotherCallCannotTakeTheKey() {
    assertThat(bench.await(ORDER, "ship", Map.of(), KEY).code()).isEqualTo(Code.OK);

    assertThat(useTheKeyForAnotherCall()).isEqualTo(Code.KEY_REUSED);
  }

  @Test
  void retryCameOverASocket_anotherCallCannotTakeTheKey() {
    SimNode edge = bench.cluster.edges.getFirst();
    var socket = new SimSocket(ORDER, edge, OptionalLong.empty(), 0);
    socket.seat = bench.cluster.laneOf(edge).join(ORDER, "", socket.after, socket);
    bench.world.runFor(1000);
    List<Result> answers = new ArrayList<>();
    socket.seat.call("ship", ByteString.copyFromUtf8("{}"), KEY, socket.caller, answers::add);
    bench.world.runFor(3000);
    assertThat(answers).map(Result::code).containsExactly(Code.OK);

    assertThat(useTheKeyForAnotherCall()).isEqualTo(Code.KEY_REUSED);
    assertThat(bench.await(ORDER, "ship", Map.of(), KEY).code()).isEqualTo(Code.OK);
    assertThat(bench.call("checkout/courier", "count", Map.of()).asLong()).isOne();
  }

  private Code useTheKeyForAnotherCall() {
    setReady("wallet", true);
    bench.world.runFor(60_000);
    return bench.await(ORDER, "take", Map.of(), KEY).code();
  }

  private void setReady(String name, boolean to) {
    bench.call("checkout/" + name, "setReady", Map.of("to", to));
  }
}
