package io.tenure.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private final RowCache cache = new RowCache(1024);

  @Test
  void rowsOfAllSizesReplaceEachOther_aHitIsAlwaysTheLatestValue() {
    var random = new Random(1);
    Map<Integer, byte[]> latest = new HashMap<>();
    int hits = 0;
    for (int i = 0; i < 50_000; i++) {
      int written = random.nextInt(3000);
      byte[] value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      cache.put(key(written), value);
      latest.put(written, value);

      int read = random.nextInt(3000);
      byte[] found = cache.get(key(read));
      if (found != null) {
        hits++;
        assertThat(found).isEqualTo(latest.get(read));
      }
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void manyRowsPassThrough_itStaysBounded_andKeepsTheOneInUse() {
    cache.put(key(-1), key(-1));
    for (int i = 0; i < 10_000; i++) {
      cache.put(key(i), key(i));
      assertThat(cache.get(key(-1))).isNotNull();
    }

    assertThat(IntStream.range(0, 10_000).filter(i -> cache.get(key(i)) != null).count())
        .isBetween(1000L, 1024L);
  }

  /** Even and odd neighbours have the same hash. */
  private static byte[] key(int number) {
    return ((number % 2 == 0 ? "Aa" : "BB") + number / 2).getBytes(UTF_8);
  }
}
