package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A region is lost, and its clients move to edges that have no hints for its objects. Time is
 * simulated and work is free, so these are the waits and round trips alone.
 */
class NextDoorTest {
  private static final int OBJECTS = 100;
  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");

  private final ScaleCluster cluster = new ScaleCluster(1, 100, Duration.ofMinutes(5));

  @ParameterizedTest
  @CsvSource({"true, 1600, 3300", "true, 3000, 3600", "false, 1600, 3800"})
  void whenClientsMoveNextDoor_theirObjectsAreSoonBack(
      boolean edgesAreBusy, int movedAfterMillis, long backAfterMillis) {
    cluster.form();
    cluster.settle();
    if (edgesAreBusy) {
      new ScaleLoad(cluster);
    }
    writeToAllAt("c");
    cluster.world.runFor(10_000);

    long lostNanos = cluster.world.nowNanos();
    inRegion("c", cluster.processes).forEach(process -> process.node.kill());
    cluster.world.runFor(movedAfterMillis);
    List<Long> answeredNanos = writeToAllAt("d");
    cluster.world.runFor(5000);

    LongSummaryStatistics backMillis =
        answeredNanos.stream()
            .mapToLong(nanos -> (nanos - lostNanos) / 1_000_000)
            .summaryStatistics();
    assertThat(backMillis.getCount()).isEqualTo(OBJECTS);
    assertThat(backMillis.getMax()).isLessThan(backAfterMillis);
  }

  /** The list fills with the times at which they succeed. */
  private List<Long> writeToAllAt(String region) {
    List<ScaleProcess> edges = inRegion(region, cluster.alive(Role.EDGE));
    List<Long> answeredNanos = new ArrayList<>();
    for (int i = 0; i < OBJECTS; i++) {
      var write = new Invocation("tape/moved" + i, "append", ARGUMENTS, false, "", "", false);
      edges
          .get(i % edges.size())
          .lane()
          .call(
              new Client(),
              write,
              result -> {
                if (result.code() == Code.OK) {
                  answeredNanos.add(cluster.world.nowNanos());
                }
              });
    }
    return answeredNanos;
  }

  private static List<ScaleProcess> inRegion(String region, List<ScaleProcess> processes) {
    return processes.stream().filter(it -> it.node.info.getRegion().equals(region)).toList();
  }
}
