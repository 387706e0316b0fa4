package io.tenure.stalls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads Linux's {@code /proc}. Where a file or a field is missing, it reads as empty or as 0. */
final class ProcFiles {
  /** The unit of the times in {@code stat} files, on every architecture that Java supports. */
  static final long TICK_NANOS = 10_000_000;

  /** Everything that is needed stands at the start of its file. */
  private static final int MOST_BYTES = 512;

  private ProcFiles() {}

  static String read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(MOST_BYTES), ISO_8859_1).strip();
    } catch (IOException _) {
      return "";
    }
  }

  static String[] words(String text) {
    return text.split("[ =\n]", -1);
  }

  static long number(String[] words, int index) {
    try {
      return index < words.length ? Long.parseLong(words[index]) : 0;
    } catch (NumberFormatException _) {
      return 0;
    }
  }
}
