package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.spi.Unread;
import io.tenure.runtime.values.TypeGenerator;
import io.tenure.runtime.values.TypeGenerator.Change;
import io.tenure.runtime.values.TypeGenerator.Generated;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Returns the rows of random types unread, and demands the very outcome that a turn has which
 * decodes each row by itself. {@code -Dtenure.types=N} tries more of them.
 */
class GeneratedRowsTest {
  private static final int TYPES = Integer.getInteger("tenure.types", 120);
  private static final int DEPTH = 3;
  private static final int ROWS = 4;

  @TempDir Path folder;

  @Test
  void rows_giveTheSameOutcomeUnread_whateverVersionOfTheTypeHasStoredThem() throws Exception {
    ClassLoader first = compile(_ -> Change.NONE);
    List<Change> changes = List.copyOf(EnumSet.complementOf(EnumSet.of(Change.NONE)));
    ClassLoader next = compile(seed -> changes.get(seed % changes.size()));
    int unread = 0;
    int failures = 0;
    for (int seed = 0; seed < TYPES; seed++) {
      Class<?> type = first.loadClass("App$Subject" + seed);
      TestObject writer = TestObject.of(type);
      writer.call("store");
      assertThat(compareReads(writer, seed)).isInstanceOf(Outcome.Returned.class);
      unread += type.getField("seen").get(null) instanceof Unread rows && !rows.isDecoded() ? 1 : 0;

      TestObject reader = TestObject.of(next.loadClass("App$Subject" + seed));
      reader.state = writer.state;
      failures += compareReads(reader, seed) instanceof Outcome.Failed ? 1 : 0;
    }
    assertThat(unread).isBetween(TYPES / 2, TYPES - 1);
    assertThat(failures).isGreaterThan(TYPES / 10);
  }

  /** Returns the outcome of the last read, which returns the log's list itself. */
  private static Outcome compareReads(TestObject object, int seed) {
    Outcome outcome = null;
    for (String read : List.of("page", "entries", "rows")) {
      Outcome expected = object.run(read + "OfCopies");
      outcome = object.run(read);
      assertThat(textOf(outcome)).as("%s of seed %d", read, seed).isEqualTo(textOf(expected));
    }
    return outcome;
  }

  private static String textOf(Outcome outcome) {
    return outcome instanceof Outcome.Returned(ByteString json)
        ? json.toString(ISO_8859_1)
        : outcome.toString().replace("OfCopies", "");
  }

  private ClassLoader compile(IntFunction<Change> changes) throws IOException {
    var source = new StringBuilder(TypeGenerator.PRELUDE);
    for (int seed = 0; seed < TYPES; seed++) {
      Change change = changes.apply(seed);
      var generator = new TypeGenerator(seed, true, change);
      Generated root = (seed % 8 == 0 ? generator : generator.withMostlyPlainKinds()).root(DEPTH);
      List<String> samples = new ArrayList<>();
      if (change == Change.NONE) {
        Stream.generate(root.values()).limit(ROWS).forEach(samples::add);
      }
      source.append(objectSource(seed, generator.declarations(), root.name(), samples));
    }
    Path classes = Jars.classes(folder, "App", source.toString(), "-parameters", "-nowarn");
    return new URLClassLoader(
        new URL[] {classes.toUri().toURL()}, DurableObject.class.getClassLoader());
  }

  private static String objectSource(
      int seed, String declarations, String type, List<String> samples) {
    return """
      public static class Subject%1$d extends DurableObject {
        %2$s
        public record Page(List<%3$s> list, Map<String, %3$s> map, Object any) {}
        public static Object seen;
        private final DurableLog<%3$s> log = log("log", %3$s.class, 100);
        private final DurableMap<%3$s> map = map("map", %3$s.class);
        private void add(%3$s row) { map.put("k" + log.append(row), row); }
        public void store() { %4$s }
        public List<%3$s> rows() { var rows = log.last(100); seen = rows; return rows; }
        public Map<String, %3$s> entries() { return map.all(); }
        public Page page() {
          var rows = log.last(100);
          rows.get(1);
          return new Page(rows, map.last(100), Optional.of(log.range(0, 100)));
        }
        public List<%3$s> rowsOfCopies() {
          var rows = new ArrayList<%3$s>();
          for (long i = 0; i < log.size(); i++) rows.add(log.get(i));
          return rows;
        }
        public Map<String, %3$s> entriesOfCopies() {
          var rows = new LinkedHashMap<String, %3$s>();
          for (long i = 0; i < log.size(); i++) rows.put("k" + i, map.get("k" + i));
          return rows;
        }
        public Page pageOfCopies() {
          return new Page(rowsOfCopies(), entriesOfCopies(), Optional.of(rowsOfCopies()));
        }
      }
      """
        .formatted(
            seed,
            declarations,
            type,
            samples.stream().map(row -> "add(" + row + ");").collect(Collectors.joining()));
  }
}
