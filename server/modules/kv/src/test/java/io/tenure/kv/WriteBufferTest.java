package io.tenure.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  @Test
  void oneSeriesGetsAllRows_aLargeBufferIsFullBeforeAScanHasMuchToCopy() {
    var buffer = new WriteBuffer();

    while (!buffer.isFull(128 << 20)) {
      buffer.add(new byte[] {'s'}, new byte[] {1}, new byte[1000]);
    }

    assertThat(buffer.usedBytes()).isBetween(4L << 20, 5L << 20);
  }

  @Test
  void twoSeriesHaveTheSameHash_neitherSeesOrDeletesTheOthersRows() {
    Map<Integer, byte[]> byHash = new HashMap<>();
    var random = new Random(1);
    byte[] one;
    byte[] other;
    do {
      one = new byte[12];
      random.nextBytes(one);
      other = byHash.put(SeriesIndex.hashOf(one), one);
    } while (other == null);
    var everything = new WriteBuffer.Range(new byte[0], new byte[] {9});
    var buffer = new WriteBuffer();

    buffer.add(one, new byte[0], new byte[] {1});
    buffer.deleteRangesIn(other, List.of(everything));

    assertThat(buffer.find(one)).containsExactly(1);
    assertThat(buffer.find(other)).isNull();
    assertThat(buffer.copy(other, everything.from(), everything.to()).rows()).isEmpty();
  }
}
