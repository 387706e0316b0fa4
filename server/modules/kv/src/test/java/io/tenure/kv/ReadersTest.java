package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  @Test
  void aReadWorksForLongAndThenWaits_onlyTheWaitCountsAsAStall() {
    var workEnds = new CompletableFuture<Void>();
    var waitEnds = new CompletableFuture<Void>();
    try (var readers = new Readers()) {
      readers.execute(
          () -> {
            while (!workEnds.isDone()) {
              Thread.onSpinWait();
            }
            waitEnds.join();
          });
      try {
        await().during(PATIENCE.plusSeconds(1)).until(() -> !readers.isAnyStalledFor(PATIENCE));

        workEnds.complete(null);

        assertThat(readers.isAnyStalledFor(PATIENCE)).isFalse();
        await().until(() -> readers.isAnyStalledFor(PATIENCE));
      } finally {
        workEnds.complete(null);
        waitEnds.complete(null);
      }
      await().until(() -> !readers.isAnyStalledFor(PATIENCE));
    }
  }
}
