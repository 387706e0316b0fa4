package io.tenure.store.shard.rows;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.kv.Row;
import io.tenure.wire.Hashes;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** An object's name in UTF-8, by which its lease is found. It may be set to another name. */
public final class LeaseKey implements Comparable<LeaseKey> {
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  /** The name, and then zeros up to a whole number of words. */
  public byte[] bytes = new byte[0];

  public int size;

  public int hash;

  /** Where the {@code LeaseCache} last had its row. That is null until it has been found there. */
  public byte[] cachedRow;

  public int cachedSlot;

  private int storedHash;
  private boolean hasStoredHash;

  private String object;

  public static LeaseKey of(String object) {
    var key = new LeaseKey();
    key.set(object);
    return key;
  }

  public void set(String name) {
    byte[] encoded = name.getBytes(UTF_8);
    set(encoded, 0, encoded.length);
    object = name;
  }

  public void set(byte[] name, int from, int to) {
    size = to - from;
    if (bytes.length < size + Long.BYTES) {
      bytes = new byte[size + 2 * Long.BYTES];
    }
    System.arraycopy(name, from, bytes, 0, size);
    LONGS.set(bytes, size, 0L);
    long mixed = size;
    for (int at = 0; at < size; at += Long.BYTES) {
      mixed = Hashes.mix(mixed ^ (long) LONGS.get(bytes, at));
    }
    hash = (int) mixed;
    hasStoredHash = false;
    cachedRow = null;
    object = null;
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LeaseKey that && is(that.bytes, 0, that.size);
  }

  /** Users choose the names. With an order, a hash map stays quick even if they all collide. */
  @Override
  public int compareTo(LeaseKey other) {
    return Arrays.compare(bytes, 0, size, other.bytes, 0, other.size);
  }

  /** The hash with which the object's series begin. */
  int storedHash() {
    if (!hasStoredHash) {
      storedHash = (int) Hashes.of(bytes, size);
      hasStoredHash = true;
    }
    return storedHash;
  }

  public boolean is(byte[] name, int from, int to) {
    return Arrays.equals(bytes, 0, size, name, from, to);
  }

  public String object() {
    object = object != null ? object : new String(bytes, 0, size, UTF_8);
    return object;
  }

  Row addTo(Row row) {
    return row.add(bytes, 0, size);
  }
}
