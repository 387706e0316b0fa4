package io.tenure.security.tokens;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes files that hold one random secret, and that only their owner may read. */
public final class SecretFiles {
  /** In the data folder of a node whose admin paths are closed, the token that can found. */
  public static final String INIT_TOKEN = "init.token";

  private static final int SECRET_BYTES = 32;

  private SecretFiles() {}

  /** Replaces the file if it exists. */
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
