package io.tenure.runtime.shapes;

import java.util.List;
import java.util.Map;

/**
 * The cells, maps and logs that running code declares for one type. Hosts send its JSON.
 *
 * @param hasHiddenFields whether it may have further ones, as in a compiled package
 * @param migrations those of its SQL database, from the first
 */
public record TypeFields(
    String type,
    Place.Language language,
    List<Field> fields,
    boolean hasHiddenFields,
    List<Migration> migrations) {

  public TypeFields(
      String type, Place.Language language, List<Field> fields, boolean hasHiddenFields) {
    this(type, language, fields, hasHiddenFields, List.of());
  }

  public TypeFields with(List<Migration> declared) {
    return new TypeFields(type, language, fields, hasHiddenFields, declared);
  }

  /** As a {@link DeclaredMigration}. The checksums are in hex. */
  public record Migration(String checksum, String earlierChecksum, boolean isReplacement) {}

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
