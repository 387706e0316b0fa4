package io.tenure.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.host.hold.Holds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Optional;

/**
 * Keeps each {@link Will} in shared memory, if there is any. A write to a mapped file on a disk can
 * wait for that disk, and would stop the whole JVM at its next safepoint.
 */
final class WillFiles {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final String PREFIX = "tenure-will-";

  /** That of this process. */
  final Path own;

  private final UserPrincipal user;

  WillFiles(long process) throws IOException {
    Path folder =
        Files.isWritable(SHARED_MEMORY)
            ? SHARED_MEMORY
            : Path.of(System.getProperty("java.io.tmpdir"));
    own = folder.resolve(nameOf(process));
    Files.createFile(
        own, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    user = Files.getOwner(own);
    removeStale(folder);
    // It is written out, since a mapped page for which there is no room would fail a turn.
    Files.write(own, new byte[Will.BYTES]);
  }

  private static String nameOf(long process) {
    return PREFIX + Long.toHexString(process);
  }

  static Will map(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return new Will(channel.map(FileChannel.MapMode.READ_WRITE, 0, Will.BYTES));
    }
  }

  /** Removes the will of an earlier process, and returns it unless it is stale. */
  Optional<Will> take(long process) {
    Path file = own.resolveSibling(nameOf(process));
    Optional<Will> will = freshWillIn(file);
    var _ = file.toFile().delete();
    return will;
  }

  /** They are of nodes that were killed, and not started again. */
  private void removeStale(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*")) {
      for (Path file : files) {
        if (isStale(file.toFile().lastModified()) && freshWillIn(file).isEmpty()) {
          var _ = file.toFile().delete();
        }
      }
    }
  }

  /** Anybody may make files in shared memory, so another user's is not even opened. */
  private Optional<Will> freshWillIn(Path file) {
    try {
      if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(user) || Files.size(file) != Will.BYTES) {
        return Optional.empty();
      }
      return Optional.of(new Will(ByteBuffer.wrap(Files.readAllBytes(file))))
          .filter(will -> !isStale(will.aliveMillis()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** By then a first hold would be over. */
  private static boolean isStale(long wallMillis) {
    return System.currentTimeMillis() - wallMillis > Holds.FIRST_TERM.toMillis();
  }
}
