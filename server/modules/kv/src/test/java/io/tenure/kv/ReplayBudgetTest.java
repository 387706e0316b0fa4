package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayBudgetTest {
  private final ReplayBudget budget = new ReplayBudget(100);
  private final List<String> flushed = new ArrayList<>();

  @Test
  void tablesExceedTheBudgetOnlyTogether_theLargestFlushes() {
    ReplayBudget.Account large = open("large");
    ReplayBudget.Account small = open("small");
    large.add(70);
    small.add(30);
    assertThat(flushed).isEmpty();

    small.add(1);
    small.add(69);
    assertThat(flushed).containsExactly("large");

    large.add(1);
    assertThat(flushed).containsExactly("large", "small");
  }

  @Test
  void tableIsCheckpointedOrClosed_itsRowsNoLongerCount() {
    ReplayBudget.Account closed = open("closed");
    ReplayBudget.Account other = open("other");
    closed.add(60);
    other.add(40);
    closed.close();
    other.clear();

    other.add(100);

    assertThat(flushed).isEmpty();
  }

  @Test
  void oneSmallRowIsOverwrittenAgainAndAgain_theFilesGetItWithoutACheckpoint(@TempDir Path folder) {
    Path files = folder.resolve("table");
    try (var rocks = new Rocks(folder, 8 << 20, budget, System::nanoTime);
        RocksTable table = RocksTable.open(rocks, files)) {
      for (int index = 1; index <= 60; index++) {
        table.put(new byte[] {1}, new byte[] {(byte) index});
        table.commit(index);
      }

      // The files may change while they are being read.
      await()
          .ignoreException(DiskException.class)
          .until(() -> RocksTable.verify(rocks, files) > 50);
    }
  }

  private ReplayBudget.Account open(String name) {
    return budget.open(() -> flushed.add(name));
  }
}
