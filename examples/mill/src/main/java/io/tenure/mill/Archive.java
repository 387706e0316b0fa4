package io.tenure.mill;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * Numbered rows of which only the latest are kept, and an idle alarm that every write puts off. A
 * row's bytes follow from a seed and its number, so a client can check them, and they do not
 * compress.
 */
public final class Archive extends DurableObject {
  private final DurableMap<byte[]> rows = map("rows", byte[].class);
  private final Cell<Long> count = cell("count", 0L);

  /** Returns how many rows have ever been added. */
  public long append(int added, int bytes, long seed, int kept) {
    for (long number = count.get(); number < count.get() + added; number++) {
      rows.put(keyOf(number), rowOf(seed, number, bytes));
      if (number >= kept) {
        rows.remove(keyOf(number - kept));
      }
    }
    setAlarm("idle", now().plus(Duration.ofHours(1)));
    return count.update(before -> before + added);
  }

  public void erase() {
    deleteObject();
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    deleteObject();
  }

  /** The number of the oldest row, which lies behind all that were removed, or -1. */
  @ReadOnly
  public long oldest() {
    return rows.first(1).keySet().stream()
        .mapToLong(HexFormat::fromHexDigitsToLong)
        .max()
        .orElse(-1);
  }

  @ReadOnly
  public boolean isIntact(long number, int bytes, long seed) {
    return Arrays.equals(rows.get(keyOf(number)), rowOf(seed, number, bytes));
  }

  private static byte[] rowOf(long seed, long number, int bytes) {
    byte[] row = new byte[bytes];
    new SplittableRandom(seed + number).nextBytes(row);
    return row;
  }

  private static String keyOf(long number) {
    return HexFormat.of().toHexDigits(number);
  }
}
