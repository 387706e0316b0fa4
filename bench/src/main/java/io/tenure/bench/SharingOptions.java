package io.tenure.bench;

import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options for generators that share a run, and for runs that share their objects. */
final class SharingOptions {
  // Spreads the load over several generators, each of which takes about 40 µs of CPU a request
  // (journal/measuring.md). Off because one is enough on one machine. Give it when a generator runs
  // late. journal/many-generators.md describes such runs.
  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Takes one of N equal parts of the workload, with objects of its own.")
  String part = "1/1";

  // Makes several generators measure the same seconds. Off because a lone one need not wait. Give
  // it with --part. Not measured, and no journal entry treats it.
  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "When the warm-up begins: seconds since 1970, or like 2027-01-04T16:00:00Z.")
  String startAt;

  // With --stored, saves repeating a set-up that takes minutes for 40 million objects. Off because
  // later runs then cannot check the order of earlier runs' writes. Give both for a large cluster.
  // See journal/many-generators.md.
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
