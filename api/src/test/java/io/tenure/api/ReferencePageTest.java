package io.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Compares docs/reference.md with the package that an object's author sees. In the first column of
 * that page's tables, a type is in bold, and the methods that follow it are its own. Overloads
 * count as one method.
 */
class ReferencePageTest {
  private static final Path PAGE = Path.of("../docs/reference.md");
  private static final Path SOURCES = Path.of("src/main/java/io/tenure/api");
  private static final Pattern TYPE_OR_METHOD =
      Pattern.compile("\\*\\*`@?(?<type>[\\w.]+)`\\*\\*|`(?<method>\\w+)\\(");
  private static final Set<String> OF_EVERY_CLASS = Set.of("equals", "hashCode", "toString");

  @Test
  void thePageIsRead_itListsExactlyThePublicTypesAndMethods() throws Exception {
    assertThat(listed())
        .contains("Effect.Context.key()")
        .containsExactlyInAnyOrderElementsOf(declared());
  }

  private static Set<String> listed() throws IOException {
    Set<String> names = new TreeSet<>();
    String type = "";
    for (String line : Files.readAllLines(PAGE)) {
      String firstCell = line.startsWith("|") ? line.substring(1, line.indexOf('|', 1)) : "";
      for (Matcher found = TYPE_OR_METHOD.matcher(firstCell); found.find(); ) {
        if (found.group("type") != null) {
          type = found.group("type");
          names.add(type);
        } else {
          names.add(type + "." + found.group("method") + "()");
        }
      }
    }
    return names;
  }

  private static Set<String> declared() throws IOException, ClassNotFoundException {
    Set<String> names = new TreeSet<>();
    try (var files = Files.newDirectoryStream(SOURCES, "[A-Z]*.java")) {
      for (Path file : files) {
        String name = file.getFileName().toString().replace(".java", "");
        addIfVisible(Class.forName("io.tenure.api." + name), name, names);
      }
    }
    return names;
  }

  private static void addIfVisible(Class<?> type, String name, Set<String> names) {
    if (!isVisible(type.getModifiers())) {
      return;
    }
    names.add(name);
    for (Method method : type.getDeclaredMethods()) {
      if (isVisible(method.getModifiers()) && !OF_EVERY_CLASS.contains(method.getName())) {
        names.add(name + "." + method.getName() + "()");
      }
    }
    for (Class<?> nested : type.getDeclaredClasses()) {
      addIfVisible(nested, name + "." + nested.getSimpleName(), names);
    }
  }

  private static boolean isVisible(int modifiers) {
    return Modifier.isPublic(modifiers) || Modifier.isProtected(modifiers);
  }
}
