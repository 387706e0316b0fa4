package io.tenure.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How the objects to erase are given, to the command and to the node alike. */
public final class ErasureNames {
  public static final int MOST_PER_REQUEST = 200;

  private static final int MOST_NAME_BYTES = 256;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** The runtime's own types begin with a dot. */
  private static final Pattern FORM = Pattern.compile("(?s)(?!\\.)[^/\\p{Z}\\p{C}]{1,256}/(.+)");

  private ErasureNames() {}

  /** Empty if an object could be named so. */
  public static Optional<String> objectionTo(String object) {
    Matcher parts = FORM.matcher(object);
    if (!parts.matches() || !UTF_8.newEncoder().canEncode(object)) {
      return Optional.of("an object is given as TYPE/NAME");
    } else if (parts.group(1).getBytes(UTF_8).length > MOST_NAME_BYTES) {
      return Optional.of("a name is 1 to %d bytes of UTF-8".formatted(MOST_NAME_BYTES));
    }
    return Optional.empty();
  }

  /** One object on each line that is not blank. */
  static List<String> readFrom(Path file) throws Contact.Failure {
    List<String> objects = new ArrayList<>();
    List<String> lines = linesOf(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (line.isBlank()) {
        continue;
      }
      Optional<String> objection =
          line.equals(line.stripTrailing())
              ? objectionTo(line)
              : Optional.of("it ends in a blank. If the name does, give it as an argument");
      if (objection.isPresent()) {
        throw new Contact.Failure(
            "line %d of %s is %s, but %s".formatted(i + 1, file, quoted(line), objection.get()));
      }
      objects.add(line);
    }
    return objects;
  }

  private static List<String> linesOf(Path file) throws Contact.Failure {
    try {
      String text = Files.readString(file);
      return text.substring(text.startsWith(BYTE_ORDER_MARK) ? 1 : 0).lines().toList();
    } catch (CharacterCodingException _) {
      throw new Contact.Failure(file + " is not text in UTF-8");
    } catch (IOException e) {
      throw new Contact.Failure("cannot read %s: %s".formatted(file, e));
    }
  }

  /** Shows blanks, and keeps control characters off the terminal. */
  static String quoted(String object) {
    return "'" + object.replaceAll("\\p{C}", "?") + "'";
  }
}
