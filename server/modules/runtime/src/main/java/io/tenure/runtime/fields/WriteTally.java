package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts what a turn writes. Only a key's last write is kept, so only that one counts. Nearly every
 * turn is far from the limit, so nobody looks for keys that were written twice until it matters.
 */
final class WriteTally {
  private static final int MOST_UNSORTED = 64;

  private record Write(ByteString key, int bytes, Write earlier) {}

  /** It is too high if one of the unsorted writes has replaced another write. */
  private long bytes;

  private Write lastUnsorted;
  private int unsorted;
  private Map<ByteString, Integer> bytesByKey = Map.of();

  /** The key is null for anything but a row. Returns false if the limit is passed. */
  boolean tryToAdd(ByteString key, int more) {
    bytes += more;
    if (key != null) {
      lastUnsorted = new Write(key, more, lastUnsorted);
      unsorted++;
    }
    return (bytes <= Limits.WRITTEN_BYTES && unsorted < MOST_UNSORTED) || room() >= 0;
  }

  long room() {
    if (lastUnsorted != null) {
      bytesByKey = bytesByKey.isEmpty() ? new HashMap<>() : bytesByKey;
      sort(lastUnsorted);
      lastUnsorted = null;
      unsorted = 0;
    }
    return Limits.WRITTEN_BYTES - bytes;
  }

  private void sort(Write write) {
    if (write.earlier() != null) {
      sort(write.earlier());
    }
    Integer replaced = bytesByKey.put(write.key(), write.bytes());
    bytes -= replaced == null ? 0 : replaced;
  }
}
