package io.tenure.kv;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** All rows of a table, as they were at one commit. Any thread may use it. */
public interface Snapshot extends AutoCloseable {
  /** Higher than every key. */
  static byte[] end() {
    return new byte[] {(byte) 0xff};
  }

  /**
   * Visits the rows in [from, to) upwards, until the visitor returns false. The keys are whole: one
   * in a series has that series in front. Call this from {@link Table#readAside}.
   *
   * @param onCut is given the position to resume from if the scan stops early, as {@link
   *     Table#scanSlice} does
   * @return false if the snapshot had been closed, so that nothing was visited
   */
  boolean scanSlice(
      byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor, Consumer<byte[]> onCut);

  /** The same for as many slices as it takes, up to the end of the table. */
  default boolean scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
    Queue<byte[]> starts = new ArrayDeque<>(List.of(from));
    while (!starts.isEmpty()) {
      if (!scanSlice(starts.remove(), end(), visitor, starts::add)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if there is no such row, or if the snapshot has been closed. */
  default byte[] get(byte[] key) {
    byte[][] found = {null};
    scanSlice(
        key,
        Table.keyAfter(key),
        (_, value) -> {
          found[0] = value;
          return false;
        },
        _ -> {});
    return found[0];
  }

  /** Does not wait for a scan that is under way. */
  @Override
  void close();
}
