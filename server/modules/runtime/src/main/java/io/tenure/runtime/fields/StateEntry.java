package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.values.ValuePrinter;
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

    String ofDatabase = SqlEngine.INSTALLED.map(sql -> sql.describe(key, value)).orElse(null);
    if (ofDatabase != null) {
      return new StateEntry("sql", "", null, ofDatabase);
    } else if (key.equals(AlarmTable.KEY)) {
      return new StateEntry("alarms", "", null, alarmsIn(value));
    }
    return switch (FieldRow.of(key).orElseThrow()) {
      case FieldRow.CellValue(String field) ->
          new StateEntry("cell", field, null, ValuePrinter.print(value));
      case FieldRow.MapEntry(String field, String its) ->
          new StateEntry("map", field, its, ValuePrinter.print(value));
      case FieldRow.LogEntry(String field, long index) ->
          new StateEntry("log", field, Long.toString(index), ValuePrinter.print(value));
      case FieldRow.MapHead(String field) ->
          new StateEntry("map", field, null, StoredMap.describeHead(value));
      case FieldRow.LogHead(String field) ->
          new StateEntry("log", field, null, StoredLog.describeHead(value));
      case FieldRow.MapFingerprint(String field) ->
          new StateEntry(
              "map",
              field,
              null,
              "fingerprint of its type: " + HexFormat.of().formatHex(value.toByteArray()));
    };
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
