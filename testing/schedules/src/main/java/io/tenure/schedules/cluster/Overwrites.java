package io.tenure.schedules.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What one process has written over and not yet synced, which a loss of power can bring back. */
final class Overwrites {
  private static final int SECTOR_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent") // compared by identity
  record Overwrite(Path file, Object key, long offset, byte[] former) {}

  private final List<Overwrite> unsynced = new ArrayList<>();

  /** Call this before the write. */
  void note(Path file, long offset, int bytes) throws IOException {
    Optional<SyncedSizes.State> state = SyncedSizes.stateOf(file);
    if (state.isPresent() && offset < state.get().sizeBytes()) {
      byte[] former = new byte[(int) Math.min(bytes, state.get().sizeBytes() - offset)];
      try (var reader = new RandomAccessFile(file.toFile(), "r")) {
        reader.seek(offset);
        reader.readFully(former);
      }
      unsynced.add(new Overwrite(file, state.get().key(), offset, former));
    }
  }

  /** Those that a sync of the file covers if it begins now. */
  List<Overwrite> of(Path file) {
    return unsynced.stream().filter(it -> it.file.equals(file)).toList();
  }

  void synced(List<Overwrite> covered) {
    unsynced.removeAll(covered);
  }

  /** Undoes each write wholly, or some of its sectors. Returns how many bytes were lost. */
  long dropUnsynced(RandomGenerator random) {
    long lostBytes = 0;
    try {
      for (Overwrite write : unsynced.reversed()) {
        if (SyncedSizes.stateOf(write.file).filter(it -> it.key().equals(write.key)).isPresent()) {
          lostBytes += undo(write, random);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unsynced.clear();
    return lostBytes;
  }

  private static long undo(Overwrite write, RandomGenerator random) throws IOException {
    boolean isTorn = random.nextBoolean();
    long lostBytes = 0;
    try (var file = new RandomAccessFile(write.file.toFile(), "rw")) {
      long bytes = Math.min(write.former.length, file.length() - write.offset);
      for (int at = 0; at < bytes; at += SECTOR_BYTES) {
        if (!isTorn || random.nextBoolean()) {
          int count = (int) Math.min(SECTOR_BYTES, bytes - at);
          file.seek(write.offset + at);
          file.write(write.former, at, count);
          lostBytes += count;
        }
      }
    }
    return lostBytes;
  }
}
