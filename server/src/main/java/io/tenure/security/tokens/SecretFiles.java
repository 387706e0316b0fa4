package io.tenure.security.tokens;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tenure.api.spi.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and makes the files that have a secret on each line. */
public final class SecretFiles {
  /** In the data folder of a node whose admin paths are closed, the token that can found. */
  public static final String INIT_TOKEN = "init.token";

  private static final int SECRET_BYTES = 32;

  private static final Pattern COMMENT = Pattern.compile("#|;|//.*[^\\w+/=]|--\\s");

  private SecretFiles() {}

  /** Without blank lines and comments, whose text anybody may know. */
  static List<String> linesOf(Path file) throws IOException {
    return TextFiles.lines(file).stream()
        .map(String::strip)
        .filter(line -> !line.isEmpty() && !COMMENT.matcher(line).lookingAt())
        .toList();
  }

  /**
   * Writes one random secret, which only the owner may read. It replaces the file if that exists.
   */
  public static void write(Path file) throws IOException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    // A temporary file is private from the start.
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), "secret", null);
    try {
      Files.writeString(draft, HexFormat.of().formatHex(secret) + "\n");
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
