package io.tenure.torture.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A finished record, in order of time. */
public record History(List<Entry> entries) {
  public History {
    // The sort is stable, so one socket's frames keep their order even within a microsecond.
    entries = entries.stream().sorted(Comparator.comparingLong(Entry::atMicros)).toList();
  }

  public static History read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return new History(lines.map(line -> Json.MAPPER.readValue(line, Entry.class)).toList());
    }
  }

  public <T extends Entry> List<T> all(Class<T> kind) {
    return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
