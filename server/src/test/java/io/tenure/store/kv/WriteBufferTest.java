package io.tenure.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
  @Test
  void anObjectClearsAndWritesInEveryTurn_theBufferIsFullBeforeEachClearHasMuchToLookAt() {
    byte[] series = {'s'};
    var everything = new WriteBuffer.Range(new byte[0], new byte[] {9});
    var buffer = new WriteBuffer();

    int turns = 0;
    for (; !buffer.isFull(4 << 20); turns++) {
      buffer.deleteRangesIn(series, List.of(everything));
      buffer.add(series, new byte[] {1}, new byte[] {1});
    }

    assertThat(turns).isBetween(1000, 2000);
  }
}
