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
  /** Where its key starts, where its value starts, and where that ends. */
  private static final int BOUNDS = 3;

  private byte[][] arrays;
  private int[] bounds;

  /** Null unless some row's key does not lie before its value. Then it has those keys. */
  private byte[][] separateKeys;

  private int size;

  public Rows(int capacity) {
    arrays = new byte[capacity][];
    bounds = new int[BOUNDS * capacity];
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
    if (size == arrays.length) {
      arrays = Arrays.copyOf(arrays, Math.max(1, 2 * size));
      bounds = Arrays.copyOf(bounds, BOUNDS * arrays.length);
      separateKeys = separateKeys == null ? null : Arrays.copyOf(separateKeys, arrays.length);
    }
    arrays[size] = array;
    bounds[BOUNDS * size] = keyStart;
    bounds[BOUNDS * size + 1] = valueStart;
    bounds[BOUNDS * size + 2] = end;
    if (separateKeys != null) {
      separateKeys[size] = null;
    }
    size++;
  }

  public void add(ByteString key, ByteString value) {
    var span = new ByteSpan(value);
    add(span.array(), 0, span.start(), span.end());
    setLastKey(key.toByteArray());
  }

  private void setLastKey(byte[] key) {
    separateKeys = separateKeys != null ? separateKeys : new byte[arrays.length][];
    separateKeys[size - 1] = key;
  }

  private boolean hasSeparateKey(int row) {
    return separateKeys != null && separateKeys[row] != null;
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
    return Map.entry(wrap(keyArray(row), keyStart(row), keyEnd(row)), value(row));
  }

  public ByteString value(int row) {
    return wrap(valueArray(row), valueStart(row), valueEnd(row));
  }

  public byte[] keyArray(int row) {
    return hasSeparateKey(row) ? separateKeys[row] : arrays[row];
  }

  public int keyStart(int row) {
    return bounds[BOUNDS * row];
  }

  public int keyEnd(int row) {
    return hasSeparateKey(row) ? separateKeys[row].length : valueStart(row);
  }

  public byte[] valueArray(int row) {
    return arrays[row];
  }

  public int valueStart(int row) {
    return bounds[BOUNDS * row + 1];
  }

  public int valueEnd(int row) {
    return bounds[BOUNDS * row + 2];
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
      copy.add(valueArray(row), keyStart(row), valueStart(row), valueEnd(row));
      if (hasSeparateKey(row)) {
        copy.setLastKey(separateKeys[row]);
      }
    }
    return copy;
  }

  private static ByteString wrap(byte[] array, int start, int end) {
    return UnsafeByteOperations.unsafeWrap(array, start, end - start);
  }
}
