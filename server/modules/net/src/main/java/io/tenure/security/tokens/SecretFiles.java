package io.tenure.security.tokens;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tenure.api.spi.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and makes the files that have a secret on each line. */
public final class SecretFiles {
  /** In the data folder of a node whose admin paths are closed, the token that can found. */
  public static final String INIT_TOKEN = "init.token";

  private static final int SECRET_BYTES = 32;

  /** It also takes in a line without a letter or a digit, such as a row of dashes. */
  private static final Pattern COMMENT =
      Pattern.compile("#|;|//.*[^\\w+/=]|--+\\s|[^\\p{L}\\p{N}]*$");

  /** A random secret may start so, but so may one that an operator has meant to withdraw. */
  private static final Pattern DOUBTFUL =
      Pattern.compile("//|--|/\\*|<!--|(\\p{Punct})\\1\\1|\\p{Punct}+\\s");

  private SecretFiles() {}

  /** Without blank lines and whatever may be a comment, whose text anybody may know. */
  public static List<String> linesOf(Path file) throws IOException {
    return secretsAmong(TextFiles.lines(file));
  }

  /** The same, but it refuses a file with a line that may be either a comment or a secret. */
  static List<String> checkedLinesOf(Path file) throws IOException, GeneralSecurityException {
    List<String> lines = TextFiles.lines(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = asItLooks(lines.get(i));
      if (DOUBTFUL.matcher(line).lookingAt() && !COMMENT.matcher(line).lookingAt()) {
        throw new GeneralSecurityException(
            "line %d may be a comment or a secret; put '#' before a comment, or replace the secret"
                .formatted(i + 1));
      }
    }
    return secretsAmong(lines);
  }

  private static List<String> secretsAmong(List<String> lines) {
    return lines.stream()
        .filter(line -> !mayBeComment(asItLooks(line)))
        .map(String::strip)
        .toList();
  }

  private static boolean mayBeComment(String line) {
    return COMMENT.matcher(line).lookingAt() || DOUBTFUL.matcher(line).lookingAt();
  }

  /** Pasted text may have other kinds of spaces, wide signs, and marks that cannot be seen. */
  private static String asItLooks(String line) {
    return Normalizer.normalize(line, Normalizer.Form.NFKC).replaceAll("\\p{Cf}", "").strip();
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
