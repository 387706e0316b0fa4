package io.tenure.bench.plot;

import io.tenure.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The runs that are drawn in one colour. */
public record Version(String name, List<Report> runs) {
  /** Reads a report, or a folder of them. */
  public static Version read(Path path) throws IOException {
    try (Stream<Path> files = Files.isDirectory(path) ? Files.list(path) : Stream.of(path)) {
      List<Report> runs =
          files
              .filter(file -> file.equals(path) || file.toString().endsWith(".json"))
              .map(Report::read)
              .toList();
      if (runs.isEmpty() || !runs.stream().allMatch(Report::isScored)) {
        throw new IllegalArgumentException(path + " has no runs, or one with a wrong answer");
      }
      return new Version(path.getFileName().toString().replaceFirst("\\.json$", ""), runs);
    }
  }
}
