package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * What a database remembers of a migration's script. Both kinds are stored formats. Neither counts
 * the layout, so that a formatter cannot make a script look changed.
 */
final class Checksums {
  private static final Pattern SPACE = Pattern.compile("[\\s\\uFEFF]");

  private Checksums() {}

  /** Its text begins with a space, so it is never that of the other kind. */
  static ByteString ofTokens(String script) {
    return crcOf(
        Tokens.of(script)
            .map(token -> Tokens.isComment(token) ? withoutSpace(token) : token)
            .collect(joining(" ", " ", "")));
  }

  /** Older databases have this kind. It takes {@code 'a b'} for {@code 'ab'}. */
  static ByteString ofLetters(String script) {
    return crcOf(withoutSpace(script));
  }

  private static String withoutSpace(String text) {
    return SPACE.matcher(text).replaceAll("");
  }

  private static ByteString crcOf(String text) {
    var crc = new CRC32();
    crc.update(text.getBytes(UTF_8));
    return ByteString.copyFrom(
        ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).flip());
  }
}
