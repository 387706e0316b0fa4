package io.tenure.system.law;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** Finds text in files, also where gzip or a table's blocks have compressed it. */
final class TextSearch {
  private static final String GZIP_MAGIC =
      new String(new byte[] {0x1f, (byte) 0x8b, 8}, ISO_8859_1);

  private TextSearch() {}

  /** The folders' nodes may be running. A file that goes meanwhile counts as empty. */
  static List<Path> filesWith(String text, List<Path> filesOrFolders) {
    List<Path> found = new ArrayList<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile() && has(file, text)) {
              found.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        };
    try {
      for (Path each : filesOrFolders) {
        Files.walkFileTree(each, visitor);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  private static boolean has(Path file, String text) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return false;
    }
    if (has(bytes, text) || hasInGzip(bytes, text)) {
      return true;
    }
    return file.getFileName().toString().contains(".sst")
        && TableBlocks.of(bytes).stream().anyMatch(block -> has(block, text));
  }

  /** The archive's files have such streams behind their headers. */
  private static boolean hasInGzip(byte[] bytes, String text) {
    String raw = new String(bytes, ISO_8859_1);
    for (int at = raw.indexOf(GZIP_MAGIC); at >= 0; at = raw.indexOf(GZIP_MAGIC, at + 1)) {
      var plain = new ByteArrayOutputStream();
      try (var in = new GZIPInputStream(new ByteArrayInputStream(bytes, at, bytes.length - at))) {
        in.transferTo(plain);
      } catch (IOException _) {
        // It was no stream, or is still being written. What it has given so far is searched.
      }
      if (has(plain.toByteArray(), text)) {
        return true;
      }
    }
    return false;
  }

  private static boolean has(byte[] bytes, String text) {
    return new String(bytes, ISO_8859_1).contains(text);
  }
}
