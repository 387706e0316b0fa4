package io.tenure.schedules.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * How much of each file one process has synced, so that a loss of power can take the rest. Files
 * that it never synced are spared, since RocksDB syncs its own out of our sight.
 */
final class SyncedSizes {
  /** The key tells a file from another that has since been given its name. */
  record State(Object key, long sizeBytes) {}

  private final Map<Path, State> synced = new LinkedHashMap<>();

  static Optional<State> stateOf(Path file) throws IOException {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return Optional.of(new State(attributes.fileKey(), attributes.size()))
          .filter(_ -> attributes.isRegularFile());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Syncs may overlap, and end in any order. */
  void synced(Path file, State atStart, State atEnd) {
    State known = synced.get(file);
    long knownBytes = known != null && known.key.equals(atEnd.key) ? known.sizeBytes : 0;
    long bytes = Math.min(Math.max(knownBytes, atStart.sizeBytes), atEnd.sizeBytes);
    synced.put(file, new State(atEnd.key, bytes));
  }

  /** Cuts each file back to somewhere between what was synced and what was written. */
  long dropUnsynced(RandomGenerator random) {
    long lostBytes = 0;
    try {
      for (var entry : synced.entrySet()) {
        State safe = entry.getValue();
        State now = stateOf(entry.getKey()).orElse(safe);
        if (now.key.equals(safe.key) && now.sizeBytes > safe.sizeBytes) {
          long keptBytes =
              random.nextBoolean()
                  ? safe.sizeBytes
                  : random.nextLong(safe.sizeBytes, now.sizeBytes);
          try (var file = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
            file.setLength(keptBytes);
          }
          lostBytes += now.sizeBytes - keptBytes;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lostBytes;
  }
}
