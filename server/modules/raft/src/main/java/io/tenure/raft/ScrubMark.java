package io.tenure.raft;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Says that a replica's files have nothing that was dead at some moment. Losing it costs a scrub.
 *
 * @param round the number that its machine had given by then
 * @param millis that moment, by this node's wall clock
 */
record ScrubMark(long round, long millis) {
  /** For a replica that has not said. */
  static final ScrubMark UNKNOWN = new ScrubMark(0, Long.MAX_VALUE);

  private static final int BYTES = 2 * Long.BYTES;

  static Optional<ScrubMark> in(Path replica) throws IOException {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(fileIn(replica)));
      return bytes.remaining() == BYTES
          ? Optional.of(new ScrubMark(bytes.getLong(), bytes.getLong()))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  static void deleteIn(Path replica) throws IOException {
    if (Files.deleteIfExists(fileIn(replica))) {
      Folders.sync(replica);
    }
  }

  void saveIn(Path replica) throws IOException {
    Files.write(fileIn(replica), ByteBuffer.allocate(BYTES).putLong(round).putLong(millis).array());
  }

  boolean isOlderThan(Duration age) {
    return System.currentTimeMillis() - age.toMillis() > millis;
  }

  private static Path fileIn(Path replica) {
    return replica.resolve("scrubbed");
  }
}
