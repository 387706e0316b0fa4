package io.tenure.node;

import io.tenure.api.spi.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads objects' configuration from files. The values may be secrets, so no error quotes them. */
final class ConfigFiles {
  /** A shell or a reader of .env files would drop these, and here they would become data. */
  private static final Pattern SHELL_SYNTAX =
      Pattern.compile(
          "export\\s+[^=\\s].*|[^=]*=\\s*([\"'])(?:\\\\.(?!$)|(?!\\1).)*+\\1|.*\\s#\\s.*");

  private ConfigFiles() {}

  /**
   * Takes a file of {@code NAME=VALUE} lines, or a folder with one file for each value, which is
   * how Docker, Kubernetes and systemd hand over secrets.
   */
  static Map<String, String> read(Path path) {
    try {
      return Files.isDirectory(path) ? readFolder(path) : readLines(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read --config-file " + path + ": " + e, e);
    }
  }

  /** The files whose changes would change what {@link #read} returns. */
  static List<Path> filesOf(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (var entries = Files.list(path)) {
      return entries
          .filter(file -> Files.isRegularFile(file) && !nameOf(file).startsWith("."))
          .sorted()
          .toList();
    }
  }

  private static Map<String, String> readFolder(Path folder) throws IOException {
    var values = new HashMap<String, String>();
    for (Path file : filesOf(folder)) {
      values.put(nameOf(file), TextFiles.read(file).replaceFirst("\\r?\\n\\z", ""));
    }
    return values;
  }

  private static Map<String, String> readLines(Path file) throws IOException {
    var values = new HashMap<String, String>();
    List<String> lines = TextFiles.lines(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        int equals = line.indexOf('=');
        if (equals < 1) {
          throw new IllegalArgumentException(
              "line %d of %s is not NAME=VALUE".formatted(i + 1, file));
        }
        if (SHELL_SYNTAX.matcher(line).matches()) {
          throw new IllegalArgumentException(
              ("line %d of %s has 'export', quotes around its value or a comment after it."
                      + " Remove that, or if it is meant, give the value in a folder's file")
                  .formatted(i + 1, file));
        }
        values.put(line.substring(0, equals).strip(), line.substring(equals + 1).strip());
      }
    }
    return values;
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }
}
