package io.tenure.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small files that begin with a checksum, and are replaced in one step. */
final class CheckedFiles {
  private static final Logger log = LoggerFactory.getLogger(CheckedFiles.class);

  private CheckedFiles() {}

  /** Empty if the file is missing, damaged or unreadable. */
  static Optional<ByteString> read(Path file) {
    try {
      if (Files.exists(file)) {
        ByteBuffer saved = ByteBuffer.wrap(Files.readAllBytes(file));
        if (saved.remaining() > Integer.BYTES && saved.getInt() == checksum(saved.slice())) {
          return Optional.of(ByteString.copyFrom(saved));
        }
        log.warn("Ignoring {}, which is damaged", file);
      }
    } catch (IOException e) {
      log.warn("Ignoring {}: {}", file, e.toString());
    }
    return Optional.empty();
  }

  static void write(Path file, byte[] content) throws IOException {
    ByteBuffer saved = ByteBuffer.allocate(Integer.BYTES + content.length);
    replace(file, saved.putInt(checksum(ByteBuffer.wrap(content))).put(content).array());
  }

  /** Writes just these bytes, without a checksum. */
  static void replace(Path file, byte[] content) throws IOException {
    Path next = file.resolveSibling(file.getFileName() + ".next");
    try (FileChannel channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
    }
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent(), READ)) {
      folder.force(true);
    }
  }

  private static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
