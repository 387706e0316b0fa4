package io.tenure.store.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.kv.Snapshot;
import io.tenure.wire.ReadSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExporterTest {
  private final MemoryTable table = new MemoryTable();

  @Test
  void rowsAreLargerThanAPage_thePlanSaysHowLargeEachPageIs() {
    byte key = 1;
    for (int bytes : List.of(100, 2_000_000, 1_000_000, 50)) {
      table.put(new byte[] {key++}, new byte[bytes - 1]);
    }
    table.commit(1);

    assertThat(sizesOf(2, true)).containsExactly(2_000_100, 1_000_000);
    assertThat(sizesOf(32, true)).containsExactly(2_000_100, 1_000_000, 50);
    assertThat(sizesOf(32, false)).isEmpty();
  }

  private List<Integer> sizesOf(int pages, boolean areWanted) {
    var wanted = ReadSnapshot.newBuilder().setStartsWanted(pages).setWantsPageBytes(areWanted);
    try (Snapshot snapshot = table.snapshot()) {
      return Exporter.findStarts(snapshot, wanted.build()).orElseThrow().getPageBytesList();
    }
  }
}
