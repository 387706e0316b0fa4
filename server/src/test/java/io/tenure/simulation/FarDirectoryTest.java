package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** From region e, the directory's word takes 160 ms and a commit 120. */
class FarDirectoryTest {
  private static final int NAMES = 100;
  private static final int FURTHER_MILLIS = 200;
  private static final ByteString ARGUMENTS =
      ByteString.copyFromUtf8("{\"mark\":1,\"padBytes\":0,\"refuse\":false}");

  private final ScaleCluster cluster = new ScaleCluster(1, Loss.region(1, 0, 0, 1));

  @Test
  void theDirectoryIsFurtherAwayYet_aFirstWriteStillTakesOneCommitAfterItsWord() {
    cluster.form();
    cluster.settle();
    cluster.network.holdup =
        (receiver, _) ->
            receiver.info.getRegion().equals("e") ? 0 : MILLISECONDS.toNanos(FURTHER_MILLIS);
    ScaleProcess edge = cluster.alive(Role.EDGE).getLast();
    List<Long> waitsMillis = new ArrayList<>();

    for (int i = 0; i < NAMES; i++) {
      long sentNanos = cluster.world.nowNanos();
      var write = new Invocation("tape/" + i, "append", ARGUMENTS, false, "", "", false);
      edge.lane()
          .call(
              new Client(),
              write,
              result -> {
                assertThat(result.code()).isEqualTo(Code.OK);
                waitsMillis.add(NANOSECONDS.toMillis(cluster.world.nowNanos() - sentNanos));
              });
      cluster.world.runFor(13);
    }
    cluster.world.runFor(3000);

    assertThat(waitsMillis).hasSize(NAMES).allMatch(it -> it < 160 + FURTHER_MILLIS + 120 + 30);
  }
}
