package io.tenure.store.directory;

import io.tenure.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The {@link HomeRow}s that were last written or read, up to so many bytes. A lookup in RocksDB
 * takes some 30 µs when its code and data are cold, and this one takes two trips to memory.
 *
 * <p>Rows lie end to end in a queue of large arrays, of which the oldest is dropped whole. So
 * millions of them give the collector no work. A row that is here is the table's latest.
 */
final class HomeCache {
  /** A key has at most one slot, among so many neighbours. */
  private static final int WAYS = 8;

  // A slot has the key's hash, the number of the row's chunk and its offset there. 0 is a free one.
  private static final int OFFSET_BITS = 16;
  private static final int CHUNK_BITS = 20;
  private static final int PLACE_BITS = OFFSET_BITS + CHUNK_BITS;
  private static final int CHUNK_BYTES = 1 << OFFSET_BITS;

  /** The lengths of the key and of the value come before them. */
  private static final int HEADER_BYTES = 3;

  private static final class Chunk {
    final byte[] bytes = new byte[CHUNK_BYTES];
    int usedBytes;
    int rows;
  }

  private final LongSupplier mostBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private int firstChunk = 1;
  private long[] slots = new long[WAYS];
  private int rows;

  /** The bound may change at any time, and is met when the next chunk begins. */
  HomeCache(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Returns null if the row is not here. */
  byte[] get(byte[] key) {
    int slot = find(key, hashOf(key));
    if (slot < 0) {
      return null;
    }
    byte[] bytes = bytesOf(slots[slot]);
    int at = offsetOf(slots[slot]);
    int value = at + HEADER_BYTES + key.length;
    return Arrays.copyOfRange(bytes, value, value + bytes[at + 2]);
  }

  /** To be called with every row that the table is given. */
  void put(byte[] key, byte[] value) {
    int rowBytes = HEADER_BYTES + key.length + value.length;
    if (rowBytes > CHUNK_BYTES) {
      return; // Only a release that did not bound names has logged one that is so long.
    } else if (chunks.isEmpty() || CHUNK_BYTES - chunks.getLast().usedBytes < rowBytes) {
      beginChunk();
    }
    if (++rows > slots.length / 2) {
      grow();
    }
    Chunk chunk = chunks.getLast();
    int at = chunk.usedBytes;
    chunk.bytes[at] = (byte) (key.length >> Byte.SIZE);
    chunk.bytes[at + 1] = (byte) key.length;
    chunk.bytes[at + 2] = (byte) value.length;
    System.arraycopy(key, 0, chunk.bytes, at + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, chunk.bytes, at + HEADER_BYTES + key.length, value.length);
    chunk.usedBytes += rowBytes;
    chunk.rows++;

    int hash = hashOf(key);
    int slot = find(key, hash);
    long number = firstChunk + chunks.size() - 1L;
    slots[slot >= 0 ? slot : oldestSlotFor(hash)] =
        (long) hash << PLACE_BITS | number << OFFSET_BITS | at;
  }

  private void beginChunk() {
    if (firstChunk + chunks.size() == 1 << CHUNK_BITS) {
      chunks.clear();
      firstChunk = 1;
      slots = new long[WAYS];
      rows = 0;
    }
    chunks.add(new Chunk());
    while (chunks.size() > 1
        && (long) chunks.size() * CHUNK_BYTES + (long) slots.length * Long.BYTES
            > mostBytes.getAsLong()) {
      rows -= chunks.removeFirst().rows;
      firstChunk++;
    }
  }

  private int find(byte[] key, int hash) {
    for (int first = firstSlotOf(hash), slot = first; slot < first + WAYS; slot++) {
      if (slots[slot] >>> PLACE_BITS == hash && chunkOf(slots[slot]) >= firstChunk) {
        byte[] bytes = bytesOf(slots[slot]);
        int at = offsetOf(slots[slot]);
        int length = Byte.toUnsignedInt(bytes[at]) << Byte.SIZE | Byte.toUnsignedInt(bytes[at + 1]);
        int start = at + HEADER_BYTES;
        if (Arrays.equals(bytes, start, start + length, key, 0, key.length)) {
          return slot;
        }
      }
    }
    return -1;
  }

  private int oldestSlotFor(int hash) {
    int oldest = firstSlotOf(hash);
    for (int end = oldest + WAYS, slot = oldest + 1; slot < end; slot++) {
      oldest = chunkOf(slots[slot]) < chunkOf(slots[oldest]) ? slot : oldest;
    }
    return oldest;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long slot : old) {
      if (chunkOf(slot) >= firstChunk) {
        slots[oldestSlotFor((int) (slot >>> PLACE_BITS))] = slot;
      }
    }
  }

  private int firstSlotOf(int hash) {
    return hash & (slots.length - WAYS);
  }

  private byte[] bytesOf(long slot) {
    return chunks.get(chunkOf(slot) - firstChunk).bytes;
  }

  private static int chunkOf(long slot) {
    return (int) (slot >>> OFFSET_BITS) & ((1 << CHUNK_BITS) - 1);
  }

  private static int offsetOf(long slot) {
    return (int) slot & (CHUNK_BYTES - 1);
  }

  /** Names that were made to collide only push each other out. */
  private static int hashOf(byte[] key) {
    return (int) (Hashes.of(key, key.length) >>> PLACE_BITS);
  }
}
