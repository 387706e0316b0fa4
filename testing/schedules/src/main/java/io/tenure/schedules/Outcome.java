package io.tenure.schedules;

import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Violation;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * How one schedule ended.
 *
 * @param violations the first of each kind, in words
 */
record Outcome(
    long seed,
    Duration simulatedTime,
    Map<Violation, String> violations,
    Map<RarePath, Integer> rarePaths)
    implements Serializable {
  static Outcome harnessFailed(long seed, String why) {
    return new Outcome(seed, Duration.ZERO, Map.of(Violation.HARNESS_FAILED, why), Map.of());
  }

  static Outcome readFrom(Path file) throws IOException {
    try (var in = new ObjectInputStream(Files.newInputStream(file))) {
      return (Outcome) in.readObject();
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  void writeTo(Path file) throws IOException {
    try (var out = new ObjectOutputStream(Files.newOutputStream(file))) {
      out.writeObject(this);
    }
  }

  boolean hasPassed() {
    return violations.isEmpty();
  }
}
