package io.tenure.kv;

import java.util.Arrays;

/**
 * The rows of one {@link WriteBuffer}, numbered from 0 in the order added.
 *
 * <p>Keys and values lie end to end in a few hundred arrays, which are used again after {@link
 * #clear}. So the rows give the collector no work, and growing never copies them.
 */
final class PackedRows {
  enum Kind {
    ORDINARY,
    DELETION,
    EXPIRING
  }

  private static final Kind[] KINDS = Kind.values();

  // Each row has these fields.
  private static final int CHUNK_AND_OFFSET = 0;
  private static final int KEY_BYTES_AND_KIND = 1;
  private static final int VALUE_BYTES = 2;
  private static final int LINK = 3;
  private static final int FIELDS = 4;

  private static final int KIND_BITS = 2;
  private static final int OFFSET_BITS = 17;
  private static final int FIRST_CHUNK_BYTES = 4 << 10;
  private static final int LARGEST_CHUNK_BYTES = 1 << OFFSET_BITS;
  private static final int CACHE_LINE_BYTES = 64;

  private int[] fields = new int[16 * FIELDS];

  /**
   * The first four bytes of each key, highest first, so that sorting can begin without the keys.
   */
  private int[] heads = new int[16];

  private byte[][] chunks = {new byte[FIRST_CHUNK_BYTES]};
  private int count;
  private int lastChunk;
  private int usedOfLastChunk;
  private long earlierChunksBytes;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int prefetched;

  /** The row's key must not be empty. */
  void add(Kind kind, Row row, int link) {
    int keyBytes = row.keyEnd();
    int valueBytes = row.valueEnd() - row.valueStart();
    if (chunks[lastChunk].length - usedOfLastChunk < keyBytes + valueBytes) {
      beginChunk(keyBytes + valueBytes);
    }
    byte[] chunk = chunks[lastChunk];
    int start = usedOfLastChunk;
    System.arraycopy(row.keyBytes(), 0, chunk, start, keyBytes);
    System.arraycopy(row.valueBytes(), row.valueStart(), chunk, start + keyBytes, valueBytes);
    usedOfLastChunk += keyBytes + valueBytes;

    int at = count++ * FIELDS;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, 2 * at);
      heads = Arrays.copyOf(heads, 2 * heads.length);
    }
    heads[count - 1] = KeyOrder.digitAt(row.keyBytes(), 0, keyBytes);
    fields[at + CHUNK_AND_OFFSET] = lastChunk << OFFSET_BITS | start;
    fields[at + KEY_BYTES_AND_KIND] = keyBytes << KIND_BITS | codeOf(kind);
    fields[at + VALUE_BYTES] = valueBytes;
    fields[at + LINK] = link;
  }

  int count() {
    return count;
  }

  /** The array that has the row's key, and its value right after that. */
  byte[] bytes(int row) {
    return chunks[fields[row * FIELDS + CHUNK_AND_OFFSET] >>> OFFSET_BITS];
  }

  int keyStart(int row) {
    return fields[row * FIELDS + CHUNK_AND_OFFSET] & (LARGEST_CHUNK_BYTES - 1);
  }

  int keyEnd(int row) {
    return keyStart(row) + keyBytes(row);
  }

  int valueEnd(int row) {
    return keyEnd(row) + fields[row * FIELDS + VALUE_BYTES];
  }

  int keyBytes(int row) {
    return fields[row * FIELDS + KEY_BYTES_AND_KIND] >>> KIND_BITS;
  }

  int head(int row) {
    return heads[row];
  }

  Kind kind(int row) {
    return KINDS[fields[row * FIELDS + KEY_BYTES_AND_KIND] & ((1 << KIND_BITS) - 1)];
  }

  void setKind(int row, Kind kind) {
    fields[row * FIELDS + KEY_BYTES_AND_KIND] = keyBytes(row) << KIND_BITS | codeOf(kind);
  }

  /** A number that {@link SeriesIndex} keeps with each row. */
  int link(int row) {
    return fields[row * FIELDS + LINK];
  }

  void setLink(int row, int link) {
    fields[row * FIELDS + LINK] = link;
  }

  /** Compares the row's key, without so many of its first bytes, with another. */
  int compare(int row, int skippedBytes, byte[] key) {
    return Arrays.compareUnsigned(
        bytes(row), keyStart(row) + skippedBytes, keyEnd(row), key, 0, key.length);
  }

  /**
   * Brings some rows' keys into the processor's cache. The loops do nothing else, so that their
   * waits for memory overlap instead of following one another.
   */
  void prefetchKeys(int[] rows, int from, int to) {
    int seen = 0;
    for (int i = from; i < to; i++) {
      seen += fields[rows[i] * FIELDS];
    }
    for (int i = from; i < to; i++) {
      byte[] bytes = bytes(rows[i]);
      seen += bytes[keyStart(rows[i])] + bytes[keyEnd(rows[i]) - 1];
    }
    prefetched = seen;
  }

  /** The same with their values. The processor fetches the middle of a long one by itself. */
  void prefetch(int[] rows, int from, int to) {
    prefetchKeys(rows, from, to);
    int seen = 0;
    for (int i = from; i < to; i++) {
      byte[] bytes = bytes(rows[i]);
      int last = valueEnd(rows[i]) - 1;
      seen += bytes[Math.min(keyEnd(rows[i]) + CACHE_LINE_BYTES, last)] + bytes[last];
    }
    prefetched += seen;
  }

  long usedBytes() {
    return earlierChunksBytes + usedOfLastChunk + (long) count * (FIELDS + 1) * Integer.BYTES;
  }

  long capacityBytes() {
    long bytes = ((long) fields.length + heads.length) * Integer.BYTES;
    for (byte[] chunk : chunks) {
      bytes += chunk == null ? 0 : chunk.length;
    }
    return bytes;
  }

  void clear() {
    for (int i = 0; i <= lastChunk; i++) {
      // An offset could not reach all of it, so it can hold only the row that it was made for.
      chunks[i] = chunks[i].length > LARGEST_CHUNK_BYTES ? null : chunks[i];
    }
    count = 0;
    lastChunk = 0;
    usedOfLastChunk = 0;
    earlierChunksBytes = 0;
  }

  private void beginChunk(int leastBytes) {
    earlierChunksBytes += chunks[lastChunk].length;
    usedOfLastChunk = 0;
    if (++lastChunk == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * lastChunk);
    }
    if (chunks[lastChunk] == null || chunks[lastChunk].length < leastBytes) {
      int usualBytes = (int) Math.min(earlierChunksBytes, LARGEST_CHUNK_BYTES);
      chunks[lastChunk] = new byte[Math.max(leastBytes, usualBytes)];
    }
  }

  @SuppressWarnings("EnumOrdinal") // It never leaves this object.
  private static int codeOf(Kind kind) {
    return kind.ordinal();
  }
}
