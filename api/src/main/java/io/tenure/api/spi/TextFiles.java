package io.tenure.api.spi;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Reads the text files that an operator writes: flags, configuration, secrets, tokens and keys.
 *
 * <p>They are UTF-8, unless a byte order mark says UTF-16, as in a file that Windows PowerShell has
 * saved. The mark is no part of the text. The files may hold secrets, so no error quotes them.
 */
public final class TextFiles {
  /** Files that have been joined keep their marks, each at the start of a line. */
  private static final Pattern MARKS = Pattern.compile("(?m)^\ufeff");

  /** A file's bytes are not text in an encoding that can be known. */
  private static final class NotText extends IOException {
    private static final long serialVersionUID = 1;

    NotText(Path file) {
      super(file + " is not UTF-8 text; save it as UTF-8");
    }
  }

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    return decode(Files.readAllBytes(file)).orElseThrow(() -> new NotText(file));
  }

  /** The lines may end in LF, CRLF or CR. */
  public static List<String> lines(Path file) throws IOException {
    return read(file).lines().toList();
  }

  /** For certificates and keys: their text in UTF-8, or their bytes if they are in binary form. */
  public static InputStream openPem(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    return new ByteArrayInputStream(decode(bytes).map(text -> text.getBytes(UTF_8)).orElse(bytes));
  }

  private static Optional<String> decode(byte[] bytes) {
    // UTF-16's mark begins with 0xfe or 0xff, neither of which occurs in UTF-8.
    Charset charset = bytes.length > 0 && (bytes[0] & 0xfe) == 0xfe ? UTF_16 : UTF_8;
    try {
      CharSequence text = charset.newDecoder().decode(ByteBuffer.wrap(bytes));
      // UTF-16 without a mark would pass for UTF-8 with a zero after each letter.
      return Optional.of(MARKS.matcher(text).replaceAll("")).filter(it -> it.indexOf('\0') < 0);
    } catch (CharacterCodingException _) {
      return Optional.empty();
    }
  }
}
