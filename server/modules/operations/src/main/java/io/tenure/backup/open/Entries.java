package io.tenure.backup.open;

import com.google.protobuf.ByteString;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.fields.FieldRow.CellValue;
import io.tenure.runtime.fields.FieldRow.LogEntry;
import io.tenure.runtime.fields.FieldRow.MapEntry;
import io.tenure.runtime.json.Notes;
import io.tenure.runtime.json.ShownValue;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.values.JsonText;
import io.tenure.wire.Entry;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Writes the rows of an object's state as the JSON objects that feeds and exports have. */
final class Entries {
  private Entries() {}

  /**
   * Empty for a row that only keeps the books of a map or a log. It must not be a database's.
   *
   * @param isExact whether a value that JSON cannot hold exactly comes with its stored bytes
   * @param language that of the object's type
   */
  static Optional<String> of(Entry row, boolean isExact, Supplier<Optional<Language>> language) {
    return entryOf(row, isExact, stored -> ShownValue.of(stored, language));
  }

  /** The same without its value's JSON. */
  static Optional<String> asStored(Entry row) {
    return entryOf(row, /* isExact= */ true, _ -> Optional.empty());
  }

  private static Optional<String> entryOf(
      Entry row, boolean isExact, Function<ByteString, Optional<ShownValue>> show) {
    if (row.getKey().equals(AlarmTable.KEY)) {
      return Optional.of(alarmsIn(row.getValue()));
    }
    FieldRow field = FieldRow.of(row.getKey()).orElse(null);
    var json = new StringBuilder("{");
    switch (field) {
      case null -> member("row", HexFormat.of().formatHex(row.getKey().toByteArray()), json);
      case CellValue(String name) -> member("cell", name, json);
      case MapEntry(String name, String key) ->
          member("key", key, member("map", name, json).append(','));
      case LogEntry(String name, long index) ->
          member("log", name, json).append(",\"index\":").append(index);
      default -> {
        return Optional.empty();
      }
    }
    if (!row.hasValue()) {
      return Optional.of(json.append(",\"deleted\":true}").toString());
    }
    Optional<ShownValue> value = field == null ? Optional.empty() : show.apply(row.getValue());
    value.ifPresent(
        it -> {
          json.append(",\"value\":").append(it.json());
          it.version().ifPresent(version -> json.append(",\"version\":").append(version));
          if (isExact && !it.notes().equals(Notes.NONE)) {
            json.append(",\"notes\":").append(it.notes().toJson());
          }
        });
    if (value.isEmpty() || (isExact && !value.get().isExact())) {
      stored(row.getValue(), json.append(','));
    }
    return Optional.of(json.append('}').toString());
  }

  static String alarmsIn(ByteString table) {
    var json = new StringBuilder("{\"alarms\":[");
    String comma = "";
    for (AlarmTable.Entry alarm :
        AlarmTable.decode(table).without(AlarmTable.SWEEP).dueAt(Long.MAX_VALUE)) {
      member("name", alarm.name(), json.append(comma).append('{')).append(',');
      member("at", Instant.ofEpochMilli(alarm.setForMillis()).toString(), json).append('}');
      comma = ",";
    }
    return json.append("]}").toString();
  }

  static StringBuilder stored(ByteString bytes, StringBuilder json) {
    return member("stored", Base64.getEncoder().encodeToString(bytes.toByteArray()), json);
  }

  static StringBuilder member(String name, String text, StringBuilder json) {
    return JsonText.quote(text, json.append('"').append(name).append("\":"));
  }
}
