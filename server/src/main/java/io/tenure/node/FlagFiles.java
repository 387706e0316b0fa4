package io.tenure.node;

import io.tenure.api.spi.TextFiles;
import java.io.IOException;
import java.io.StreamTokenizer;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces each argument {@code @FILE} by the flags in that file. Picocli has the same syntax, but
 * would take a byte order mark for part of the first flag, and cannot read UTF-16.
 */
final class FlagFiles {
  private FlagFiles() {}

  static String[] expand(String... arguments) throws IOException {
    List<String> all = new ArrayList<>();
    for (String argument : arguments) {
      add(argument, all, new HashSet<>());
    }
    return all.toArray(String[]::new);
  }

  private static void add(String argument, List<String> all, Set<Path> visited) throws IOException {
    if (argument.startsWith("@@")) {
      all.add(argument.substring(1));
    } else if (!argument.startsWith("@")
        || argument.length() == 1
        || Files.notExists(Path.of(argument.substring(1)))) {
      all.add(argument);
    } else {
      Path file = Path.of(argument.substring(1));
      if (visited.add(file.toAbsolutePath())) {
        StreamTokenizer words = wordsOf(TextFiles.read(file));
        while (words.nextToken() != StreamTokenizer.TT_EOF) {
          add(words.sval, all, visited);
        }
      }
    }
  }

  private static StreamTokenizer wordsOf(String text) {
    var words = new StreamTokenizer(new StringReader(text));
    words.resetSyntax();
    words.wordChars(' ' + 1, 0xff);
    words.whitespaceChars(0, ' ');
    words.quoteChar('"');
    words.quoteChar('\'');
    words.commentChar('#');
    return words;
  }
}
