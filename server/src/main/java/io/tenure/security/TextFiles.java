package io.tenure.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Reads the text files that an operator writes: flags, configuration, secrets, tokens and keys.
 *
 * <p>They are UTF-8, unless a byte order mark says UTF-16, as in a file that Windows PowerShell has
 * saved. The mark is no part of the text. The files may hold secrets, so no error quotes them.
 */
public final class TextFiles {
  /** A file's bytes are not text in an encoding that can be known. */
  public static final class NotText extends IOException {
    private static final long serialVersionUID = 1;

    private NotText(Path file) {
      super(file + " is not UTF-8 text; save it as UTF-8");
    }

    @Override
    public String toString() {
      return getMessage();
    }
  }

  private TextFiles() {}

  public static String read(Path file) throws IOException {
    try (BOMInputStream in =
        BOMInputStream.builder()
            .setByteArray(Files.readAllBytes(file))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      Charset charset = in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : UTF_8;
      String text = charset.newDecoder().decode(ByteBuffer.wrap(in.readAllBytes())).toString();
      // UTF-16 without a mark would pass for UTF-8 with a zero after each letter.
      if (text.indexOf('\0') >= 0) {
        throw new NotText(file);
      }
      // Files that have been joined keep their marks, each at the start of a line.
      return text.replace("\n\ufeff", "\n");
    } catch (CharacterCodingException _) {
      throw new NotText(file);
    }
  }

  /** The lines may end in LF, CRLF or CR. */
  public static List<String> lines(Path file) throws IOException {
    return read(file).lines().toList();
  }
}
