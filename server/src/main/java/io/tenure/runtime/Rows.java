package io.tenure.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.values.ByteSpan;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The rows that a read has found, as places in the arrays that hold them already. So a read makes
 * no object for each row. Those parts of the arrays must never change, since object code may keep
 * the rows beyond its turn.
 */
public final class Rows extends AbstractList<Map.Entry<ByteString, ByteString>>
    implements RandomAccess {
  /** A row has two parts: its key, and then its value. */
  private static final int PARTS = 2;

  private byte[][] arrays;

  /** The start and the end of each part. */
  private int[] bounds;

  private int size;

  public Rows(int capacity) {
    arrays = new byte[PARTS * capacity][];
    bounds = new int[2 * arrays.length];
  }

  /** Returns the list itself, if that is of this class. */
  public static Rows of(List<Map.Entry<ByteString, ByteString>> entries) {
    if (entries instanceof Rows rows) {
      return rows;
    }
    var rows = new Rows(entries.size());
    rows.addAll(entries);
    return rows;
  }

  /** Adds a row whose value follows its key. */
  public void add(byte[] array, int keyStart, int valueStart, int end) {
    int key = addRow();
    setPart(key, array, keyStart, valueStart);
    setPart(key + 1, array, valueStart, end);
  }

  public void add(ByteString key, ByteString value) {
    int part = addRow();
    setPart(part, new ByteSpan(key));
    setPart(part + 1, new ByteSpan(value));
  }

  @Override
  public boolean add(Map.Entry<ByteString, ByteString> row) {
    add(row.getKey(), row.getValue());
    return true;
  }

  /** Drops all rows after the first so many. */
  public void keepFirst(int count) {
    size = Math.min(size, count);
  }

  @Override
  public void clear() {
    size = 0;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Map.Entry<ByteString, ByteString> get(int row) {
    Objects.checkIndex(row, size);
    return Map.entry(part(PARTS * row), value(row));
  }

  public ByteString value(int row) {
    return part(PARTS * row + 1);
  }

  public byte[] keyArray(int row) {
    return arrays[PARTS * row];
  }

  public int keyStart(int row) {
    return bounds[2 * PARTS * row];
  }

  public int keyEnd(int row) {
    return bounds[2 * PARTS * row + 1];
  }

  public byte[] valueArray(int row) {
    return arrays[PARTS * row + 1];
  }

  public int valueStart(int row) {
    return bounds[2 * PARTS * row + 2];
  }

  public int valueEnd(int row) {
    return bounds[2 * PARTS * row + 3];
  }

  /** Those of its key and its value. */
  public int bytesOf(int row) {
    return keyEnd(row) - keyStart(row) + valueEnd(row) - valueStart(row);
  }

  /** A copy, with the last row first. */
  @Override
  public Rows reversed() {
    var copy = new Rows(size);
    for (int row = size - 1; row >= 0; row--) {
      int key = copy.addRow();
      copy.setPart(key, keyArray(row), keyStart(row), keyEnd(row));
      copy.setPart(key + 1, valueArray(row), valueStart(row), valueEnd(row));
    }
    return copy;
  }

  /** Returns the place of the new row's key. */
  private int addRow() {
    if (PARTS * size == arrays.length) {
      arrays = Arrays.copyOf(arrays, PARTS * Math.max(1, 2 * size));
      bounds = Arrays.copyOf(bounds, 2 * arrays.length);
    }
    return PARTS * size++;
  }

  private void setPart(int part, ByteSpan span) {
    setPart(part, span.array(), span.start(), span.end());
  }

  private void setPart(int part, byte[] array, int start, int end) {
    arrays[part] = array;
    bounds[2 * part] = start;
    bounds[2 * part + 1] = end;
  }

  private ByteString part(int part) {
    int start = bounds[2 * part];
    return UnsafeByteOperations.unsafeWrap(arrays[part], start, bounds[2 * part + 1] - start);
  }
}
