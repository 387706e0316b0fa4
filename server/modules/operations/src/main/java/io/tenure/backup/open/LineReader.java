package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.backup.DueAlarms;
import io.tenure.backup.PieceFiles;
import io.tenure.backup.Scratch;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.JsonText;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.json.JsonMapper;

/** Reads the objects of an import, one at a time. It keeps their values in files. */
final class LineReader implements AutoCloseable {
  /**
   * One object. Whoever gets it closes its pieces.
   *
   * @param home empty if the line names none
   * @param hash of its rows
   */
  record Line(
      long number,
      String object,
      String home,
      long lastEvent,
      long erasures,
      PieceFiles pieces,
      long hash) {}

  /** Its message is for the operator. */
  static final class BadLine extends Exception {
    private static final long serialVersionUID = 1;

    final long number;

    BadLine(long number, String why) {
      super(why);
      this.number = number;
    }
  }

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final Path folder;
  private final DueAlarms dueAlarms;
  private final Map<String, String> regions;
  private final Scratch scratch;
  private final long skippedLines;
  private final JsonParser in;
  private long objects;

  /** The alarms' fate is null if the operator has not said. */
  LineReader(
      Path file, long firstLine, DueAlarms dueAlarms, Map<String, String> regions, Scratch scratch)
      throws IOException {
    this.folder = file.toAbsolutePath().getParent();
    this.dueAlarms = dueAlarms;
    this.regions = regions;
    this.scratch = scratch;
    this.skippedLines = firstLine - 1;
    InputStream bytes = new BufferedInputStream(Files.newInputStream(file));
    bytes.mark(BYTE_ORDER_MARK.length);
    if (!Arrays.equals(bytes.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
      bytes.reset();
    }
    int next = 0;
    while (objects < skippedLines && next >= 0) {
      next = bytes.read();
      objects += next == '\n' ? 1 : 0;
    }
    this.in = JsonText.FACTORY.createParser(ObjectReadContext.empty(), new Utf8Reader(bytes));
  }

  /** How many objects have been read. Each line that was passed over counts as one. */
  long objects() {
    return objects;
  }

  /** Empty at the end of the file. */
  Optional<Line> next() throws BadLine, IOException {
    long number = 0;
    var pieces = new PieceFiles(scratch);
    try {
      if (in.nextToken() == null) {
        return Optional.empty();
      }
      number = skippedLines + in.currentTokenLocation().getLineNr();
      objects++;
      return Optional.of(read(number, pieces));
    } catch (JacksonException | IllegalArgumentException | Violation e) {
      pieces.close();
      String why =
          e instanceof JacksonException json
              ? "it is not JSON in UTF-8: " + json.getOriginalMessage()
              : e.getMessage();
      throw new BadLine(
          number != 0 ? number : skippedLines + in.currentLocation().getLineNr(), why);
    }
  }

  private Line read(long number, PieceFiles pieces) throws IOException {
    require(in.currentToken() == JsonToken.START_OBJECT, "it is not a JSON object");
    var state = new ImportedState(pieces, folder, dueAlarms);
    Map<String, String> members = new HashMap<>();
    boolean hasEntries = false;
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      if (name.equals("entries")) {
        require(in.currentToken() == JsonToken.START_ARRAY, "'entries' is not a list");
        while (in.nextToken() != JsonToken.END_ARRAY) {
          state.add(readEntry());
          hasEntries = true;
        }
      } else {
        readMember(name, members);
      }
    }
    var line = new Members(members);
    line.allowOnly("object", "home", "sequence", "lastEvent", "erasures");
    require(hasEntries, "it has no 'entries'");
    String home = line.has("home") ? line.text("home") : "";
    String object = line.text("object");
    require(
        object.matches("(?s)[^/.][^/]*/.+") && UTF_8.newEncoder().canEncode(object),
        "'object' is not TYPE/NAME");
    long lastEvent = line.has("lastEvent") ? line.count("lastEvent") : 0;
    return new Line(
        number,
        object,
        regions.getOrDefault(home, home),
        lastEvent,
        line.has("erasures") ? line.count("erasures") : 0,
        pieces,
        state.finish());
  }

  private void readMember(String name, Map<String, String> members) {
    require(
        members.put(name, JsonText.ofValueAt(in)) == null,
        "it has the member '" + Limits.shorten(name) + "' twice");
  }

  private Members readEntry() {
    require(in.currentToken() == JsonToken.START_OBJECT, "an entry is not a JSON object");
    Map<String, String> members = new HashMap<>();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      readMember(name, members);
    }
    return new Members(members);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** Those of a JSON object, each as its JSON. Its methods throw for what is not as asked. */
  record Members(Map<String, String> json) {
    boolean has(String name) {
      return json.containsKey(name);
    }

    /** A misspelt member must not drop data without a word. */
    void allowOnly(String... names) {
      for (String name : json.keySet()) {
        require(
            Arrays.asList(names).contains(name),
            "it has no place for the member '" + Limits.shorten(name) + "'");
      }
    }

    String text(String name) {
      String value = json.getOrDefault(name, "");
      require(value.startsWith("\""), "'" + name + "' must be a string");
      return value.indexOf('\\') < 0
          ? value.substring(1, value.length() - 1)
          : JsonMapper.shared().readValue(value, String.class);
    }

    long count(String name) {
      require(
          json.getOrDefault(name, "").matches("[0-9]{1,15}"),
          "'" + name + "' must be a whole number, and not negative");
      return Long.parseLong(json.get(name));
    }

    ByteString bytes(String name) {
      String text = text(name);
      try {
        return ByteString.copyFrom(Base64.getDecoder().decode(text));
      } catch (IllegalArgumentException _) {
        throw new IllegalArgumentException("'" + name + "' must be base64");
      }
    }
  }

  @Override
  public void close() {
    in.close();
  }
}
