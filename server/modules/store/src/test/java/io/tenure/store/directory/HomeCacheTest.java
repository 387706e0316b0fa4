package io.tenure.store.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeCacheTest {
  private long mostBytes = 1 << 20;
  private final HomeCache cache = new HomeCache(() -> mostBytes);

  @Test
  void rowsAreReplacedAndPushedOut_aHitIsAlwaysTheLatestValue() {
    var random = new Random(1);
    Map<Integer, byte[]> latest = new HashMap<>();
    int hits = 0;
    for (int i = 0; i < 300_000; i++) {
      mostBytes = i % 100_000 < 80_000 ? 1 << 20 : 0;
      int written = random.nextInt(10_000);
      byte[] value = new byte[4 + random.nextInt(9)];
      random.nextBytes(value);
      cache.put(key(written), value);
      latest.put(written, value);

      int read = random.nextInt(10_000);
      byte[] found = cache.get(key(read));
      if (found != null) {
        hits++;
        assertThat(found).isEqualTo(latest.get(read));
      }
    }
    assertThat(hits).isBetween(50_000, 250_000);
  }

  @Test
  void manyRowsPassThrough_itStaysBounded_andHasNearlyAllOfTheLatest() {
    IntStream.range(0, 100_000).forEach(i -> cache.put(key(i), new byte[4]));

    assertThat(bytesKeptOf(0, 100_000)).isBetween(mostBytes / 2, mostBytes);
    assertThat(IntStream.range(99_000, 100_000).filter(i -> cache.get(key(i)) == null))
        .hasSizeLessThan(10);
  }

  private long bytesKeptOf(int from, int to) {
    return IntStream.range(from, to)
        .filter(i -> cache.get(key(i)) != null)
        .mapToLong(i -> key(i).length)
        .sum();
  }

  private static byte[] key(int number) {
    return HomeRow.key("chat/" + (number % 7 == 0 ? "é" : "e").repeat(number % 200) + number);
  }
}
