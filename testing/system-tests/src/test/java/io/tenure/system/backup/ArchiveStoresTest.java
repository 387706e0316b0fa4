package io.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** What the stores' flags mean for the archive. */
@Order(3)
class ArchiveStoresTest {
  /** Runs its arguments, with the one that it has for its name in place of their --archive. */
  private static final String REPLACE_FLAG =
      """
      for word; do
        shift
        case $word in --archive=*) word=$0 ;; esac
        set -- "$@" "$word"
      done
      exec "$@"
      """;

  private final Path work = Clusters.emptyFolder("archive-stores-commands");
  private final Commands tenure = new Commands(work, List.of());

  @Test
  void oneStoreHasAFolderOfItsOwn_statusFailsAndNamesIt() {
    try (Cluster cluster = Clusters.start("archive-unshared")) {
      Node odd = cluster.node("c-node-1");
      odd.terminate();
      odd.awaitEnd();
      odd.restartUnder(List.of("sh", "-c", REPLACE_FLAG, "--archive=" + work.resolve("own")));

      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  cluster
                      .edge("a")
                      .insist(Call.of("GET", "/v1/admin/status"))
                      .body()
                      .contains("c-node-1 do not see the same files"));
      assertThat(tenure.fail("status", "--url=" + cluster.edge("a").url()))
          .contains("one shared folder");
    }
  }
}
