package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A client's turn never hears from its callee, and the client retries beyond the key window. */
class LateRetryTest {
  private final Workbench bench = new Workbench(1, Duration.ofSeconds(60), Till.class);

  @Test
  void noAttemptIsAppliedUntilOneHearsFromItsCallee() {
    bench.call("till/x", "add", Map.of());
    bench.home = "c";
    bench.call("till/y", "add", Map.of());
    loseTheCalleesResults();

    Result last = forward();
    for (int retry = 0; retry < 30 && last.code().isRetryable(); retry++) {
      bench.world.runFor(10_000);
      last = forward();
    }

    assertThat(last.code()).isEqualTo(Code.TIMEOUT);
    assertThat(bench.call("till/y", "total", Map.of()).asInt()).isOne();

    bench.cluster.network.loses = _ -> false;
    assertThat(forward().code()).isEqualTo(Code.OK);
    assertThat(bench.call("till/y", "total", Map.of()).asInt()).isEqualTo(2);
  }

  @Test
  void theWindowEndsBetweenATurnsStartAndItsCall_theKeyHasExpired() {
    var stage = new Stage();
    long millis = stage.bench.nowMillis();
    String key = "%08x-%04x-7000-8000-000000000001".formatted(millis >> 16, millis & 0xffff);
    // This is the answer of a callee whose shard's key clock has just passed the key.
    Set<List<Object>> ids = new HashSet<>();
    stage.network.forger =
        (from, to, message) -> {
          if (message instanceof Call call && call.hasOrigin()) {
            ids.add(List.of(from, call.getId()));
          }
          return message instanceof Reply reply && ids.contains(List.of(to, reply.getId()))
              ? reply.toBuilder().setStatus(Status.KEY_EXPIRED).build()
              : message;
        };

    Result result = stage.await("a", key, Actor.deed("call independently", "b"));

    assertThat(result.code()).isEqualTo(Code.KEY_EXPIRED);
    assertThat(result.mayHaveApplied()).isTrue();
    assertThat(stage.await("a", key, Actor.deed("call independently", "b")).code())
        .isEqualTo(Code.KEY_EXPIRED);
  }

  private Result forward() {
    return bench.await("till/x", "forward", Map.of("to", "y"), "key");
  }

  private void loseTheCalleesResults() {
    Set<Long> ids = new HashSet<>();
    bench.cluster.network.loses =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("add")) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && reply.getValue().toStringUtf8().equals("2")
              && ids.remove(reply.getId());
        };
  }
}
