package io.tenure.runtime.shapes;

import java.util.List;
import java.util.Map;

/**
 * The cells, maps and logs that running code declares for one type. Hosts send its JSON.
 *
 * @param hasHiddenFields whether it may have further ones, as in a compiled package
 */
public record TypeFields(
    String type, Place.Language language, List<Field> fields, boolean hasHiddenFields) {

  /**
   * One declaration.
   *
   * @param name as {@link Place} has it
   * @param pattern a regular expression for its real names, which may be computed
   * @param shapes for each version that the code reads
   */
  public record Field(
      Place.Kind kind, String name, String pattern, Map<Integer, List<Shape>> shapes) {}
}
