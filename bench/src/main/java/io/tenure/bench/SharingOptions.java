package io.tenure.bench;

import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options for generators that share a run, and for runs that share their objects. */
final class SharingOptions {
  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Takes one of N equal parts of the workload, with objects of its own.")
  String part = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "When the warm-up begins: seconds since 1970, or like 2027-01-04T16:00:00Z.")
  String startAt;

  @Option(
      names = "--store",
      paramLabel = "DIR",
      description = "Only creates the objects, and keeps their books in this folder.")
  Path store;

  @Option(
      names = "--stored",
      paramLabel = "DIR",
      description = "Uses the objects that --store has created, in place of a set-up.")
  Path stored;

  Part part() {
    return Part.parse(part);
  }

  Path books() {
    Path folder = store == null ? stored : store;
    return folder.resolve("%d-of-%d.json".formatted(part().number(), part().count()));
  }

  /** Null for as soon as possible. */
  Instant start() {
    if (startAt == null) {
      return null;
    }
    if (startAt.matches("\\d+")) {
      return Instant.ofEpochSecond(Long.parseLong(startAt));
    }
    if (!startAt.matches("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d.+")) {
      throw new IllegalArgumentException("--start-at is not a time: " + startAt);
    }
    return Instant.parse(startAt);
  }
}
