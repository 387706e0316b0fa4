package io.tenure.kv;

/**
 * What a table can say of a row without reading the disk.
 *
 * @param value null if there is no such row, or if that is not known
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
public record Glimpse(boolean isKnown, byte[] value) {
  static final Glimpse UNKNOWN = new Glimpse(false, null);

  /** Null stands for a row that is known to be absent. */
  static Glimpse of(byte[] value) {
    return new Glimpse(true, value);
  }

  boolean isAbsent() {
    return isKnown && value == null;
  }
}
