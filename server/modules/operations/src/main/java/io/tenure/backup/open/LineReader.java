package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.backup.DueAlarms;
import io.tenure.backup.PieceFiles;
import io.tenure.backup.Scratch;
import io.tenure.backup.open.ImportedState.Origin;
import io.tenure.runtime.Violation;
import io.tenure.runtime.values.JsonText;
import io.tenure.wire.ObjectNames;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Reads the objects of an import, one at a time. It keeps their values in files. */
final class LineReader implements AutoCloseable {
  /**
   * One object. Whoever gets it closes its pieces.
   *
   * @param home empty if the line names none
   * @param cluster the one that has counted its erasures, or empty if that is not known
   * @param hash of its rows
   */
  record Line(
      long number,
      String object,
      String home,
      long lastEvent,
      long erasures,
      String cluster,
      PieceFiles pieces,
      long hash) {}

  /**
   * What holds for all lines.
   *
   * @param dueAlarms null if the operator has not said
   * @param cluster the one that the export is of, or empty
   */
  record Terms(
      TargetTypes types, DueAlarms dueAlarms, Map<String, String> regions, String cluster) {}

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
  private final Terms terms;
  private final Scratch scratch;
  private final long skippedLines;
  private final JsonParser in;
  private long objects;

  LineReader(Path file, long firstLine, Terms terms, Scratch scratch) throws IOException {
    this.folder = file.toAbsolutePath().getParent();
    this.terms = terms;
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
    try (var entries = new EntrySpool(scratch)) {
      Members line = readMembers(entries);
      line.allowOnly("object", "home", "sequence", "lastEvent", "erasures", "cluster", "format");
      require(!entries.isEmpty(), "it has no 'entries'");
      String home = line.has("home") ? line.text("home") : "";
      String object = line.text("object");
      require(
          object.matches("(?s)[^/.][^/]*/.+") && UTF_8.newEncoder().canEncode(object),
          "'object' is not TYPE/NAME");
      var state =
          new ImportedState(pieces, folder, terms, ObjectNames.typeOf(object), originOf(line));
      entries.forEach(state::add);
      return new Line(
          number,
          object,
          terms.regions().getOrDefault(home, home),
          line.has("lastEvent") ? line.count("lastEvent") : 0,
          line.has("erasures") ? line.count("erasures") : 0,
          line.has("cluster") ? line.text("cluster") : terms.cluster(),
          pieces,
          state.finish());
    }
  }

  private Members readMembers(EntrySpool entries) throws IOException {
    var line = new Members(new HashMap<>());
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      if (name.equals("entries")) {
        require(in.currentToken() == JsonToken.START_ARRAY, "'entries' is not a list");
        while (in.nextToken() != JsonToken.END_ARRAY) {
          entries.add(Members.ofEntryAt(in));
        }
      } else {
        line.add(name, in);
      }
    }
    return line;
  }

  private static Origin originOf(Members line) {
    if (line.has("format")) {
      require(
          line.count("format") == ObjectLines.FORMAT,
          "its 'format' needs another release's command");
      return Origin.EXPORT;
    }
    return line.has("sequence") && line.has("lastEvent")
        ? Origin.EXPORT_WITHOUT_VERSIONS
        : Origin.OTHER;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  @Override
  public void close() {
    in.close();
  }
}
