package io.tenure.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.tenure.raft.core.Checksums;
import io.tenure.raft.snapshot.CommitPoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Keeps a recent {@link CommitPoint} outside the log, for a {@link Salvage}. The file is never
 * synced, and may be old, torn or missing. It holds a length, a checksum and the point.
 */
record CommitPointFile(Path replicaFolder) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  void save(CommitPoint point) {
    byte[] body = point.toBytes();
    ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES + body.length);
    fields.putInt(body.length).putInt(Checksums.of(ByteString.copyFrom(body))).put(body);
    try {
      // In place, since some file systems flush a file that is truncated or renamed.
      Files.write(file(), fields.array(), CREATE, WRITE);
    } catch (IOException _) {
      // The log's next write will show what is wrong with the disk.
    }
  }

  Optional<CommitPoint> load() throws IOException {
    ByteBuffer fields =
        ByteBuffer.wrap(Files.notExists(file()) ? new byte[0] : Files.readAllBytes(file()));
    int length = fields.remaining() < HEADER_BYTES ? 0 : fields.getInt();
    boolean isSound =
        length > Long.BYTES
            && length <= fields.limit() - HEADER_BYTES
            && fields.getInt()
                == Checksums.of(ByteString.copyFrom(fields.slice(HEADER_BYTES, length)));
    return isSound
        ? Optional.of(CommitPoint.parse(fields.slice(HEADER_BYTES, length)))
        : Optional.empty();
  }

  private Path file() {
    return replicaFolder.resolve("meta").resolve("commit-point");
  }
}
