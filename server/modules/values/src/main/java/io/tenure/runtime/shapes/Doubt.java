package io.tenure.runtime.shapes;

import java.util.List;
import java.util.stream.Stream;

/**
 * Why values of one shape may not keep their meaning when they are read as another.
 *
 * @param path the members that lead to the part which has changed
 * @param change what has happened to that part, such as "was a string, and is now a number"
 */
record Doubt(List<String> path, String change, Remedy remedy) {
  private static final int MOST_STEPS_SHOWN = 8;

  /** The least that the author can declare. A field's migration always does. */
  enum Remedy {
    KEEPING,
    DEFAULT,
    DEFAULT_UNLESS_RENAMED,
    MIGRATION
  }

  Doubt(String change, Remedy remedy) {
    this(List.of(), change, remedy);
  }

  Doubt within(String step) {
    return new Doubt(Stream.concat(Stream.of(step), path.stream()).toList(), change, remedy);
  }

  String describe() {
    String steps = String.join(".", path.subList(0, Math.min(path.size(), MOST_STEPS_SHOWN)));
    return (path.isEmpty() ? "it " : "its '%s' ".formatted(steps.replace(".[", "["))) + change;
  }
}
