package io.tenure.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GlimpseTest {
  private static final int ROWS = 200_000;
  private static final int CACHE_BYTES = 8 << 20;

  @TempDir Path folder;

  @Test
  void theIndexOfAMergedFileIsNotInTheCache_noRowIsShownWithAnotherValue() {
    try (var rocks = new Rocks(folder, CACHE_BYTES);
        Database database = rocks.openTable(folder.resolve("table"))) {
      var buffer = new WriteBuffer();
      for (int i = 0; i < ROWS; i++) {
        buffer.add(key(i), new byte[0], value(i));
      }
      buffer.endCommit();
      database.write(buffer);
      database.flush();
      assertThat(database.runs().tryToMergeAll()).isTrue();

      // These push the other half's blocks out of the cache.
      for (int i = 0; i < ROWS / 2; i += 10) {
        assertThat(database.get(key(i))).isEqualTo(value(i));
      }

      int known = 0;
      for (int i = 0; i < ROWS; i += 37) {
        Glimpse row = database.glimpse(key(i));
        assertThat(row.value()).isEqualTo(row.isKnown() ? value(i) : null);
        known += row.isKnown() ? 1 : 0;
      }
      assertThat(known).isBetween(1, ROWS / 37 / 2);
    }
  }

  private static byte[] key(int number) {
    return "row %08d".formatted(number).getBytes(UTF_8);
  }

  private static byte[] value(int number) {
    byte[] value = new byte[200];
    new Random(number).nextBytes(value);
    return value;
  }
}
