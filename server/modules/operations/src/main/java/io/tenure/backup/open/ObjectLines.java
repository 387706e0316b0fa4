package io.tenure.backup.open;

import io.tenure.backup.BackedUpObject;
import io.tenure.backup.BackupException;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.fields.FieldRow.LogHead;
import io.tenure.runtime.fields.FieldRow.MapHead;
import io.tenure.runtime.sql.SqliteFile;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectNames;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Writes an export's objects. However large one is, it takes little memory. */
final class ObjectLines implements AutoCloseable {
  /** That of the lines. Those of the first name none, and their values no versions. */
  static final int FORMAT = 2;

  private static final String DATABASES = "databases";

  private final Path folder;
  private final Languages languages;
  private final String cluster;
  private final Writer out;
  private long count;
  private long databases;

  ObjectLines(Path folder, Languages languages, String cluster) throws IOException {
    this.languages = languages;
    this.cluster = cluster;
    this.folder = folder;
    this.out = Files.newBufferedWriter(folder.resolve(ExportCommand.OBJECTS));
  }

  long count() {
    return count;
  }

  /** It leaves out an object that has no state. */
  void add(String name, BackedUpObject object) throws BackupException, IOException {
    try (var line = new Line(name, object)) {
      object.forEachRowInOrder(line::add);
      line.finish();
    }
  }

  private final class Line implements AutoCloseable {
    private final String name;
    private final BackedUpObject object;

    /** The entries that stand for maps and logs which have no others, by their heads. */
    private final Map<FieldRow, String> empty = new LinkedHashMap<>();

    private boolean hasBegun;
    private boolean hasEntries;

    /** Both are null unless the object has a database. */
    private String databaseFile;

    private SqliteFile database;

    Line(String name, BackedUpObject object) {
      this.name = name;
      this.object = object;
    }

    void add(Entry row) throws BackupException, IOException {
      begin();
      if (SqliteFile.hasRow(row.getKey())) {
        if (database == null) {
          databaseFile = "%s/%d.sqlite".formatted(DATABASES, ++databases);
          Files.createDirectories(folder.resolve(DATABASES));
          database = new SqliteFile(folder.resolve(databaseFile));
        }
        database.add(row.getKey(), row.getValue());
        return;
      }
      switch (FieldRow.of(row.getKey()).orElse(null)) {
        case MapHead head -> empty.put(head, startOf("map", head) + "}");
        case LogHead head ->
            empty.put(
                head, startOf("log", head) + ",\"size\":" + LogHead.sizeIn(row.getValue()) + "}");
        case FieldRow.MapEntry entry -> empty.remove(new MapHead(entry.field()));
        case FieldRow.LogEntry entry -> empty.remove(new LogHead(entry.field()));
        case null, default -> {}
      }
      Optional<String> entry =
          Entries.of(row, /* isExact= */ true, () -> languages.of(ObjectNames.typeOf(name)));
      if (entry.isPresent()) {
        write(entry.get());
      }
    }

    private static String startOf(String kind, FieldRow head) {
      return Entries.member(kind, head.field(), new StringBuilder("{")).toString();
    }

    private void begin() throws BackupException, IOException {
      if (!hasBegun) {
        hasBegun = true;
        StringBuilder start = Entries.member("object", name, new StringBuilder("{")).append(',');
        Entries.member("home", object.region(), start);
        start.append(",\"sequence\":").append(object.lease().getSequence());
        if (object.erasures() > 0) {
          start.append(",\"erasures\":").append(object.erasures()).append(',');
          Entries.member("cluster", cluster, start);
        }
        start.append(",\"format\":").append(FORMAT);
        out.append(
            start.append(",\"lastEvent\":").append(object.lastEvent()).append(",\"entries\":["));
      }
    }

    private void write(String entry) throws IOException {
      out.append(hasEntries ? "," : "").append(entry);
      hasEntries = true;
    }

    void finish() throws IOException {

      for (String entry : empty.values()) {
        write(entry);
      }
      if (database != null) {
        StringBuilder entry = Entries.member("database", databaseFile, new StringBuilder("{"));
        entry.append(",\"migrations\":").append(database.migrations()).append(',');
        entry.append(database.isErasing() ? "\"erasing\":true," : "");
        write(Entries.stored(database.finish(), entry).append('}').toString());
      }
      if (hasBegun) {
        out.append("]}\n");
        count++;
      }
    }

    @Override
    public void close() throws IOException {
      if (database != null) {
        database.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
