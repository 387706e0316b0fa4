package io.tenure.kv;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
  @Test
  void oneEntryIsLargerThanBothBuffers_itLeavesTheHeapBeforeTheNextIsApplied(@TempDir Path folder) {
    try (var rocks = new Rocks(folder, 64 << 20);
        Database database = rocks.openTable(folder.resolve("table"))) {
      var rows =
          new WriteBehind(
              database,
              new Merger(database, folder, neverMerging(), rocks.headroom),
              CompletableFuture.delayedExecutor(200, MILLISECONDS),
              new BufferBudget(64 << 20, 64 << 20, /* heapBytes= */ 64 << 20).newShare());
      rows.add(List.of(buffer -> buffer.add(new byte[] {'k'}, new byte[0], new byte[9 << 20])));

      rows.seal(/* willFlush= */ false);

      boolean wasWritten = rows.written().isDone();
      rows.close();
      assertThat(wasWritten).isTrue();
      assertThat(rows.written()).isCompleted();
    }
  }

  private static MergingThreads neverMerging() {
    return new MergingThreads(_ -> {}, _ -> {});
  }
}
