package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A flood puts more than six seconds of work into one object's queue before anybody notices. */
class LongQueueTest {
  private final Workbench bench = new Workbench(1, Till.class);

  private final List<Result> results = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {10, 14, 20, 70})
  void oneEdgesCallsWaitBehindAnothers_eachIsServedOrIsKnownNotToBeApplied(int ahead) {
    bench.call("till/x", "add", Map.of());
    bench.cluster.fixedTurnNanos = MILLISECONDS.toNanos(20);
    IntStream.range(0, ahead).forEach(_ -> addThrough(0));
    IntStream.range(0, 4).forEach(_ -> bench.world.runFor(20));
    IntStream.range(0, 4).forEach(_ -> addThrough(1));
    bench.cluster.fixedTurnNanos = MILLISECONDS.toNanos(7200 / ahead);

    for (int i = 0; i < 400; i++) {
      addThrough(1);
      bench.world.runFor(20);
    }
    bench.world.runFor(20_000);

    assertThat(results)
        .filteredOn(it -> it.code() != Code.OK && it.mayHaveApplied())
        .map(Result::code)
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8,900", "9,800", "10,700", "10,900", "12,700", "14,600"})
  void anEdgeHasHeardNothingOfTheQueue_noCallIsRefusedWithAnUnknownOutcome(int ahead, int millis) {
    bench.call("till/x", "add", Map.of());
    bench.cluster.fixedTurnNanos = MILLISECONDS.toNanos(millis);
    IntStream.range(0, ahead).forEach(_ -> addThrough(0));
    bench.world.runFor(150);
    IntStream.range(0, 8).forEach(_ -> addThrough(1));
    bench.world.runFor(30_000);

    assertThat(results).noneMatch(it -> it.code() == Code.OVERLOADED && it.mayHaveApplied());
  }

  private void addThrough(int edge) {
    var add = new Invocation("till/x", "add", ByteString.copyFromUtf8("{}"), false, "", "a", false);
    bench.cluster.laneOf(bench.cluster.edges.get(edge)).call(new Client(), add, results::add);
  }
}
