package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.values.ValuePrinter;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.Collectors;

/**
 * One stored key and its value, in words for an operator. See {@link FieldKeys} for the keys.
 *
 * @param kind "cell", "map", "log", "alarms", "sql", or "other" for a key that this build does not
 *     know
 * @param field the name under which the object declared it
 * @param key a map's key or a log's index; null for a cell, and for the summary of a map or log
 * @param value text that looks like JSON, cut short if it is long
 */
public record StateEntry(String kind, String field, String key, String value) {
  public static StateEntry of(ByteString key, ByteString value) {
    try {
      return decode(key, value);
    } catch (RuntimeException _) {
      // A later version of Tenure may have written it. The other entries are still worth showing.
      String keyInHex = HexFormat.of().formatHex(key.toByteArray());
      return new StateEntry("other", "", keyInHex, value.size() + " bytes");
    }
  }

  private static StateEntry decode(ByteString key, ByteString value) {
    int tag = key.byteAt(0) & 0xff;
    String ofDatabase = SqlEngine.INSTALLED.map(sql -> sql.describe(key, value)).orElse(null);
    if (ofDatabase != null) {
      return new StateEntry("sql", "", null, ofDatabase);
    } else if (key.equals(AlarmTable.KEY)) {
      return new StateEntry("alarms", "", null, alarmsIn(value));
    } else if (tag == FieldKeys.MAP_FINGERPRINT) {
      String text = "fingerprint of its type: " + HexFormat.of().formatHex(value.toByteArray());
      return new StateEntry("map", FieldKeys.fieldNameOf(key), null, text);
    } else if (tag == FieldKeys.MAP_ENTRY || tag == FieldKeys.LOG_ENTRY) {
      ByteString prefix = key.substring(0, 2 + (key.byteAt(1) & 0xff));
      String field = FieldKeys.fieldNameOf(prefix.substring(1));
      String text = ValuePrinter.print(value);
      if (tag == FieldKeys.MAP_ENTRY) {
        return new StateEntry("map", field, FieldKeys.mapKey(prefix, key), text);
      }
      var index = new BigInteger(1, key.substring(prefix.size() + 1).toByteArray());
      return new StateEntry("log", field, index.toString(), text);
    }
    FieldKind kind = FieldKind.of(key);
    String text =
        switch (kind) {
          case CELL -> ValuePrinter.print(value);
          case LOG -> StoredLog.describeHead(value);
          case MAP -> StoredMap.describeHead(value);
        };
    return new StateEntry(kind.toString(), FieldKeys.fieldNameOf(key), null, text);
  }

  private static String alarmsIn(ByteString table) {
    return ValuePrinter.shortened(
        AlarmTable.decode(table).dueAt(Long.MAX_VALUE).stream()
            .map(
                alarm ->
                    alarm.name().stripTrailing()
                        + " at "
                        + Instant.ofEpochMilli(alarm.nextMillis()))
            .collect(Collectors.joining(", ")));
  }
}
