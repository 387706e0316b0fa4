package io.tenure.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** On a slow disk a follower goes on before its sync has ended. Its answer must not. */
class SlowDisksTest {
  private static final Duration SYNC = Duration.ofMillis(400);
  private static final Duration LONG = Duration.ofMinutes(5);

  @Test
  void everyDiskIsSlow_noWriteIsAcknowledgedSoonerThanASyncCanEnd() throws IOException {
    Path folder = Path.of("target/torture/slow-disks").toAbsolutePath();
    var tuning = new Cluster.Tuning(1 << 20, LONG, LONG, LONG);
    try (var cluster = new Cluster(folder, Layout.COMBINED, tuning)) {
      Run.start(cluster, folder);
      var client = new Client(cluster.region("a").getFirst().url());
      Name counter = Name.fresh("counter");
      timeWrite(client, counter);

      cluster.nodes().forEach(node -> node.shim().delaySyncs(SYNC));

      for (int i = 0; i < 8; i++) {
        assertThat(timeWrite(client, counter)).isGreaterThan(SYNC);
      }
    }
  }

  private static Duration timeWrite(Client client, Name counter) {
    long startNanos = System.nanoTime();
    client.insist(counter.post("add", "{\"by\": 1}").withKey(Keys.timed())).value();
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
