package io.tenure.backup.open;

import static io.tenure.backup.open.LineReader.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.tenure.backup.DueAlarms;
import io.tenure.backup.PieceFiles;
import io.tenure.runtime.Limits;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.fields.FieldRow.CellValue;
import io.tenure.runtime.fields.FieldRow.LogEntry;
import io.tenure.runtime.fields.FieldRow.LogHead;
import io.tenure.runtime.fields.FieldRow.MapEntry;
import io.tenure.runtime.fields.FieldRow.MapHead;
import io.tenure.runtime.json.ImportedField;
import io.tenure.runtime.json.Notes;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.sql.SqliteFile;
import io.tenure.wire.Entry;
import io.tenure.wire.Hashes;
import io.tenure.wire.StateKeys;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Turns one object's entries into its rows: the reverse of {@link Entries}. Its methods throw an
 * {@link IllegalArgumentException} that says what is wrong with an entry.
 */
final class ImportedState {
  /** Who has written a line, if its members do not deceive. */
  enum Origin {
    EXPORT,
    EXPORT_WITHOUT_VERSIONS,
    OTHER
  }

  /** A log has the entries [first, size). */
  private record Extent(long first, long size) {}

  private final PieceFiles pieces;
  private final Path folder;
  private final LineReader.Terms terms;
  private final String type;
  private final Origin origin;
  private final Set<String> maps = new LinkedHashSet<>();
  private final Map<String, Extent> logs = new LinkedHashMap<>();
  private final Map<String, Kind> kindsByField = new HashMap<>();
  private final Set<Long> keyHashes = new HashSet<>();
  private long hash;
  private boolean hasDatabase;

  ImportedState(
      PieceFiles pieces, Path folder, LineReader.Terms terms, String type, Origin origin) {
    this.pieces = pieces;
    this.folder = folder;
    this.terms = terms;
    this.type = type;
    this.origin = origin;
  }

  void add(Members entry) throws IOException {
    if (entry.has("cell")) {
      entry.allowOnly("cell", "value", "version", "notes", "stored");
      String cell = fieldOf(entry, Kind.CELL);
      put(new CellValue(cell).storedKey(), valueOf(entry, cell));
    } else if (entry.has("map")) {
      entry.allowOnly("map", "key", "value", "version", "notes", "stored");
      String map = fieldOf(entry, Kind.MAP);
      maps.add(map);
      if (entry.json().size() > 1) {
        put(new MapEntry(map, entry.text("key")).storedKey(), valueOf(entry, map));
      }
    } else if (entry.has("log")) {
      addToLog(fieldOf(entry, Kind.LOG), entry);
    } else if (entry.has("alarms")) {
      entry.allowOnly("alarms");
      addAlarms(JsonMapper.shared().readTree(entry.json().get("alarms")));
    } else if (entry.has("database")) {
      entry.allowOnly("database", "migrations", "erasing", "stored");
      addDatabase(entry);
    } else {
      require(entry.has("row"), "an entry needs 'cell', 'map', 'log', 'alarms' or 'database'");
      entry.allowOnly("row", "stored");
      put(ByteString.copyFrom(HexFormat.of().parseHex(entry.text("row"))), entry.bytes("stored"));
    }
  }

  private String fieldOf(Members entry, Kind kind) {
    String field = entry.text(kind.name().toLowerCase(Locale.ROOT));
    require(
        kindsByField.computeIfAbsent(field, _ -> kind) == kind,
        "two kinds of field have the same name");
    var _ = target(field);
    return field;
  }

  private ImportedField target(String field) {
    return terms.types().fieldOf(type, kindsByField.get(field), field, origin != Origin.OTHER);
  }

  private ByteString valueOf(Members entry, String field) {
    try {
      ByteString value = place(entry, target(field));
      require(
          !value.isEmpty() && value.size() <= Limits.VALUE_BYTES,
          "it is empty, or larger than 2 MiB");
      return value;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the %s cannot take a value: %s"
              .formatted(TargetTypes.titleOf(kindsByField.get(field), field), e.getMessage()),
          e);
    }
  }

  private ByteString place(Members entry, ImportedField field) {
    Optional<String> json = Optional.ofNullable(entry.json().get("value"));
    require(
        entry.json().getOrDefault("version", "1").matches("[1-9][0-9]{0,6}"),
        "'version' must be a whole number from 1 up");
    OptionalInt version =
        entry.has("version") ? OptionalInt.of((int) entry.count("version")) : OptionalInt.empty();
    if (entry.has("stored")) {
      ByteString stored = entry.bytes("stored");
      field.requireAgreement(stored, json, version);
      return stored;
    }
    require(json.isPresent(), "its entry lacks a 'value'");
    if (version.isPresent()) {
      return field.of(
          json.get(), version.getAsInt(), Notes.parse(entry.json().getOrDefault("notes", "[]")));
    }
    require(!entry.has("notes"), "with 'notes' it needs its 'version'");
    return origin == Origin.EXPORT_WITHOUT_VERSIONS
        ? field.ofStoredText(json.get())
        : field.of(json.get());
  }

  private void addToLog(String log, Members entry) throws IOException {
    Extent before = logs.get(log);
    if (entry.has("size")) {
      entry.allowOnly("log", "size");
      require(before == null, "only a log without entries has a 'size'");
      logs.put(log, new Extent(entry.count("size"), entry.count("size")));
      return;
    }
    entry.allowOnly("log", "index", "value", "version", "notes", "stored");
    long next = before == null ? 0 : before.size();
    long index = entry.has("index") ? entry.count("index") : next;
    require(before == null || index == next, "a log's entries must come in order, without a gap");
    logs.put(log, new Extent(before == null ? index : before.first(), index + 1));
    put(new LogEntry(log, index).storedKey(), valueOf(entry, log));
  }

  private void addAlarms(JsonNode list) throws IOException {
    require(list.isArray(), "'alarms' must be a list");
    AlarmTable alarms = AlarmTable.decode(null);
    for (JsonNode alarm : list) {
      require(
          alarm.path("name").isString() && alarm.path("at").isString(),
          "an alarm needs 'name' and 'at'");
      Instant time;
      try {
        time = Instant.parse(alarm.get("at").asString());
      } catch (DateTimeException _) {
        throw new IllegalArgumentException(
            "an alarm's 'at' must be a time like 2027-01-10T08:30:00Z");
      }
      boolean isDue = time.isBefore(Instant.now());
      require(
          !isDue || terms.dueAlarms() != null,
          "it has an alarm whose time has passed. Give --due-alarms=ring or --due-alarms=drop");
      if (!isDue || terms.dueAlarms() == DueAlarms.RING) {
        alarms = alarms.with(alarm.get("name").asString(), time);
      }
    }
    if (!alarms.encode().isEmpty()) {
      put(AlarmTable.KEY, alarms.encode());
    }
  }

  /** An export may come from anybody, so it must not make this command read other files. */
  private void addDatabase(Members entry) throws IOException {
    require(!hasDatabase, "an object has only one database");
    require(
        entry.has("stored"),
        "a database needs the 'stored' record of its migrations, which an export writes");
    String erasing = entry.json().getOrDefault("erasing", "false");
    require(erasing.matches("true|false"), "'erasing' must be true or false");
    hasDatabase = true;
    String name = entry.text("database");
    ByteString notes = entry.bytes("stored");
    try {
      Path file = folder.resolve(name).toRealPath();
      require(file.startsWith(folder.toRealPath()), "it lies outside the import's folder");
      SqliteFile.read(file, notes, Boolean.parseBoolean(erasing), this::put);
    } catch (IllegalArgumentException | FileSystemException e) {
      String why = e instanceof NoSuchFileException ? "there is no such file" : e.getMessage();
      throw new IllegalArgumentException(
          "the database %s cannot be used: %s".formatted(name, why), e);
    }
  }

  private void put(ByteString key, ByteString value) throws IOException {
    require(
        !key.isEmpty() && !StateKeys.isLasting(key), "a row has a key that is not an object's own");
    long keyHash = Hashes.of(key.toString(ISO_8859_1));
    require(keyHashes.add(keyHash), "it has two entries for one cell, key or set of alarms");
    hash = Hashes.mix(hash + keyHash);
    hash = Hashes.mix(hash + Hashes.of(value.toString(ISO_8859_1)));
    pieces.add(Entry.newBuilder().setKey(key).setValue(value).build());
  }

  /** Returns a hash of all the rows. */
  long finish() throws IOException {
    for (String map : maps) {
      put(new MapHead(map).storedKey(), MapHead.UNCOUNTED);
    }
    for (Map.Entry<String, Extent> log : logs.entrySet()) {
      put(
          new LogHead(log.getKey()).storedKey(),
          LogHead.valueOf(log.getValue().first(), log.getValue().size()));
    }
    return hash;
  }
}
