package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An honest object clears more maps than a shard takes in one batch. */
class ManyMapsTest {
  public static final class Buckets extends DurableObject {
    private final List<DurableMap<String>> maps =
        IntStream.range(0, 1200).mapToObj(i -> map("bucket" + i, String.class)).toList();

    public void empty(int from, int count) {
      maps.subList(from, from + count).forEach(DurableMap::clear);
    }
  }

  private final Workbench bench = new Workbench(1, Buckets.class);

  ManyMapsTest() {
    bench.cluster.fixedTurnNanos = 1;
    bench.call("buckets/x", "empty", Map.of("from", 0, "count", 1));
  }

  @Test
  void inOneTurn_thatTurnFails_andItsHostKeepsItsOtherObjects() {
    Result result = bench.await("buckets/x", "empty", Map.of("from", 0, "count", 1025), "");

    assertThat(tenanciesLost()).isZero();
    assertThat(result.value().toStringUtf8()).contains("at most 1024 maps");
  }

  @Test
  void inTurnsThatFollowEachOtherClosely_allSucceed() {
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      bench.send("buckets/x", "empty", Map.of("from", i % 2 * 600, "count", 600), "", results::add);
    }
    bench.world.runFor(2000);

    assertThat(tenanciesLost()).isZero();
    assertThat(results).hasSize(6).extracting(Result::code).containsOnly(Code.OK);
  }

  private double tenanciesLost() {
    return bench.cluster.meters.get("tenure.host.tenancies.lost").counter().count();
  }
}
