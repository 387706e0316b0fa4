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

  /** A far refuge is a round trip from the edge, and from the leader for a claim and a write. */
  private static final long FURTHER_TRIPS = 3;

  private record Back(String object, String region, long nanos) {}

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
    List<Back> answers = writeToAllAt("d");
    cluster.world.runFor(5000);

    assertThat(answers).hasSize(OBJECTS);
    for (Back back : answers) {
      int shard = cluster.newest().shardForNew(back.object(), "c");
      assertThat(back.region()).isEqualTo(cluster.newest().group(shard).getRefuge());
      long detourMillis = FURTHER_TRIPS * cluster.newest().roundTripMillis("d", back.region());
      assertThat((back.nanos() - lostNanos) / 1_000_000).isLessThan(backAfterMillis + detourMillis);
    }
  }

  /** The list fills with where and when they succeed. */
  private List<Back> writeToAllAt(String region) {
    List<ScaleProcess> edges = inRegion(region, cluster.alive(Role.EDGE));
    List<Back> answers = new ArrayList<>();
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
                  answers.add(
                      new Back(
                          write.object(),
                          cluster.newest().regionOf(result.owner()),
                          cluster.world.nowNanos()));
                }
              });
    }
    return answers;
  }

  private static List<ScaleProcess> inRegion(String region, List<ScaleProcess> processes) {
    return processes.stream().filter(it -> it.node.info.getRegion().equals(region)).toList();
  }
}
