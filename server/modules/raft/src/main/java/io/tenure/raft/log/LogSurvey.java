package io.tenure.raft.log;

import io.tenure.kv.Folders;
import io.tenure.raft.log.RecordScan.Start;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * All that is sound in a log that no replica runs on. Taking a survey changes no file.
 *
 * @param stretches at least one, oldest first. Entries are damaged or missing between any two.
 * @param endsBadly whether torn or damaged bytes follow the last of them
 */
public record LogSurvey(List<Stretch> stretches, boolean endsBadly) {
  /** Reads the whole log. */
  public static LogSurvey of(Path folder) throws IOException {
    List<Stretch> stretches = new ArrayList<>();
    boolean endsBadly = false;
    for (Path file : filesIn(folder)) {
      Optional<Start> next = Optional.of(Start.ofFile(Segments.firstIndexOf(file).orElseThrow()));
      while (next.isPresent()) {
        if (stretches.isEmpty() || stretches.getLast().lastIndex() + 1 != next.get().index()) {
          stretches.add(new Stretch(next.get().index()));
        }
        try (var scan = new RecordScan(file, next.get())) {
          endsBadly = stretches.getLast().extend(file, next.get(), scan).endsBadly();
          next = endsBadly ? scan.findLater() : Optional.empty();
        }
      }
    }
    return new LogSurvey(stretches.isEmpty() ? List.of(new Stretch(1)) : stretches, endsBadly);
  }

  /** Where a log's files begin. This one may be asked of a replica that runs. */
  public static long firstIndexIn(Path folder) throws IOException {
    return filesIn(folder).stream()
        .mapToLong(file -> Segments.firstIndexOf(file).orElseThrow())
        .min()
        .orElse(0);
  }

  static List<Path> filesIn(Path folder) throws IOException {
    return Files.notExists(folder)
        ? List.of()
        : Folders.list(folder).stream()
            .filter(it -> Segments.firstIndexOf(it).isPresent())
            .toList();
  }

  /** The entries after the last gap. */
  public Stretch end() {
    return stretches.getLast();
  }

  /** Beside other damage, a log that ends badly is not taken for merely torn. */
  public boolean isEndInDoubt() {
    return endsBadly && stretches.size() > 1;
  }

  /** The last entry's term, or 0 if the log does not show it. Empty if there never was an entry. */
  public OptionalLong lastTerm() {
    return end().lastIndex() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(stretches.size() > 1 ? 0 : end().termAt(end().lastIndex()));
  }
}
