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
          Comparison.of(earlier.shapes(), read, lossesFor(earlier, now))
              .or(() -> MovedMembers.of(earlier.shapes(), read, now.language()))
              .map(doubt -> explain(doubt, earlier, now));
    } else {
      String migration =
          earlier.version() < now.version()
              ? ".migrate(%d, …)".formatted(earlier.version())
              : "the migrations that lead to it";
      problem =
          Optional.of(
              "values of version %d may be stored. Keep %s"
                  .formatted(earlier.version(), migration));
    }
    return problem.map(it -> new Objection(earlier, titleOf(earlier) + ": " + it + "."));
  }

  /** Only an effect in TypeScript is run with a member that its type lacks. */
  private static Comparison.Losses lossesFor(Written earlier, Place now) {
    if (earlier.isAttachment() && now.language() == Place.Language.JAVA) {
      return Comparison.Losses.NONE;
    } else if (!earlier.isPendingWork() || now.version() == 0) {
      return Comparison.Losses.ANY;
    }
    return now.kind() == Place.Kind.EFFECT && now.language() == Place.Language.TYPESCRIPT
        ? Comparison.Losses.MEMBERS
        : Comparison.Losses.NONE;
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

  Objection ofDoubtedDefault() {
    return new Objection(
        earlier, text + " Its initializer does not count, since a constructor may override it.");
  }

  private static String titleOf(Written earlier) {
    return switch (earlier.kind()) {
      case CELL, MAP, LOG -> "The %s %s".formatted(wordFor(earlier.kind()), earlier.label());
      case MESSAGE ->
          earlier.isAttachment()
              ? "A raw socket's attachment in " + earlier.type()
              : "A message to " + earlier.label();
      case EFFECT -> "The effect " + earlier.name();
      case PACKAGE ->
          earlier.language() == Place.Language.JAVA
              ? "The field %s of %s".formatted(earlier.name(), earlier.type())
              : "The class %s, a parent of %s".formatted(earlier.name(), earlier.type());
    };
  }

  private static String wordFor(Place.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static String explain(Doubt doubt, Written earlier, Place now) {
    boolean isJava = now.language() == Place.Language.JAVA;
    if (earlier.isAttachment() && isJava) {
      return doubt.describe() + ". Read it as a Json until the earlier sockets have closed";
    } else if (earlier.isAttachment()) {
      return doubt.describe()
          + ". An attachment gets no default, so declare both types, as in Former | New";
    } else if (now.kind() == Place.Kind.PACKAGE && isJava) {
      return doubt.describe()
          + ". Its migrations cannot be seen, since the constructor throws for a new object. Declare the field above the code that throws";
    } else if (now.kind() == Place.Kind.PACKAGE) {
      return "its compiled package has changed, and hides the types of its fields. Declare those in \"~stores\"";
    }
    String conversion = conversionOf(earlier.version(), now);
    String defaults = isJava ? "@WhenAbsent(\"VALUE\")" : "? or /** @ifAbsent VALUE */";
    String migration = "To say what the earlier values mean, " + conversion;
    String advice =
        switch (doubt.remedy()) {
          case KEEPING -> "Pending work that has it could not be read, so " + conversion;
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
