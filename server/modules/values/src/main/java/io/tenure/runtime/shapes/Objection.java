package io.tenure.runtime.shapes;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * New code may misread, or be unable to read, the values of an earlier shape.
 *
 * @param text what has changed, and what the author must declare
 */
public record Objection(Written earlier, String text) {

  /** Empty if the meaning of all values that were written so is certain. */
  static Optional<Objection> between(Written earlier, Place now) {
    Optional<String> problem;
    if (earlier.language() != now.language()) {
      problem = Optional.of("it was stored by code in another language. Use another name");
    } else if (earlier.kind() != now.kind()) {
      problem =
          Optional.of(
              "it is now a %s. Give that another name, keep the former field, and move its data in a method"
                  .formatted(wordFor(now.kind())));
    } else if (now.shapes().containsKey(earlier.version())) {
      List<Shape> read = now.shapes().get(earlier.version());
      problem =
          Comparison.of(earlier.shapes(), read)
              .or(() -> MovedMembers.of(earlier.shapes(), read, now.language()))
              .map(doubt -> explain(doubt, earlier.version(), now));
    } else {
      // A later version is that of code which has been rolled back. Its values say so themselves.
      problem =
          Optional.of("values of version %1$d may be stored. Keep .migrate(%1$d, …)")
              .map(it -> it.formatted(earlier.version()))
              .filter(_ -> earlier.version() < now.version());
    }
    return problem.map(it -> new Objection(earlier, titleOf(earlier) + ": " + it + "."));
  }

  static Objection toRename(Written lost, List<Place> gained) {
    Place likeliest =
        gained.stream()
            .filter(it -> it.kind() == lost.kind())
            .findFirst()
            .orElse(gained.getFirst());
    return new Objection(
        lost,
        ("%s: it is gone, and the %s '%s' is new, which may be a rename. Keep the string '%s', which"
                + " finds the data. Or declare both, and move the data in a method.")
            .formatted(titleOf(lost), wordFor(likeliest.kind()), likeliest.name(), lost.name()));
  }

  private static String titleOf(Written earlier) {
    return switch (earlier.kind()) {
      case CELL, MAP, LOG -> "The %s %s".formatted(wordFor(earlier.kind()), earlier.label());
      case MESSAGE -> "A message to " + earlier.label();
      case EFFECT -> "The effect " + earlier.name();
      case PACKAGE -> "The class %s, a parent of %s".formatted(earlier.name(), earlier.type());
    };
  }

  private static String wordFor(Place.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static String explain(Doubt doubt, int version, Place now) {
    if (now.kind() == Place.Kind.PACKAGE) {
      return "its compiled package has changed, and hides the types of its fields. Declare those in \"~stores\"";
    }
    boolean isJava = now.language() == Place.Language.JAVA;
    String conversion = conversionOf(version, now);
    String defaults = isJava ? "@WhenAbsent(\"VALUE\")" : "? or /** @ifAbsent VALUE */";
    String migration = "To say what the earlier values mean, " + conversion;
    String advice =
        switch (doubt.remedy()) {
          case DEFAULT -> "Give it %s, or %s".formatted(defaults, conversion);
          case DEFAULT_UNLESS_RENAMED ->
              isJava
                  ? migration
                  : "If it is none, give the new member /** @ifAbsent VALUE */. Otherwise "
                      + conversion;
          case MIGRATION -> migration;
        };
    return doubt.describe() + ". " + advice;
  }

  private static String conversionOf(int version, Place now) {
    if (now.kind() == Place.Kind.MESSAGE || now.kind() == Place.Kind.EFFECT) {
      return "give the new form another name, and keep the former until none is pending";
    } else if (version != now.version()) {
      return "give .migrate(%d, …) the type that was stored".formatted(version);
    }
    return now.language() == Place.Language.JAVA
        ? "keep a copy of the former type and add .migrate(%d, Former.class, old -> …)"
            .formatted(version)
        : "add .migrate(%d, (old: Former) => …)".formatted(version);
  }
}
