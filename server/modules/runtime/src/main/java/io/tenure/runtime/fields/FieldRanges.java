package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Finds a field among an object's keys without the object's class, which alone knows its kind. */
public final class FieldRanges {
  private FieldRanges() {}

  /**
   * Gives the start and the end of each range in which the field may have rows, in their order.
   *
   * @param key a map's key or a log's index, or null for the whole field
   */
  public static void forEach(String field, String key, BiConsumer<ByteString, ByteString> ranges) {
    Consumer<ByteString> only = row -> ranges.accept(row, FieldKeys.successor(row));
    ByteString map = FieldKeys.mapPrefix(field);
    ByteString log = FieldKeys.logPrefix(field);
    if (key == null) {
      FieldKind.ALL.forEach(kind -> only.accept(FieldKeys.head(kind, field)));
      ranges.accept(map, map.concat(FieldKeys.AFTER_TEXT));
      ranges.accept(log, log.concat(FieldKeys.AFTER_TEXT));
      return;
    }
    only.accept(FieldKeys.mapEntry(map, key));
    if (key.matches("[0-9]{1,18}")) {
      only.accept(FieldKeys.logEntry(log, Long.parseLong(key)));
    }
  }

  public static boolean isFingerprint(ByteString key) {
    return !key.isEmpty() && key.byteAt(0) == FieldKeys.MAP_FINGERPRINT;
  }
}
