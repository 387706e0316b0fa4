package io.tenure.runtime.shapes;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Somewhere that code leaves values for later code to read.
 *
 * @param type the name of the objects' type. For a message it is the receiver's. It is empty for an
 *     effect, since any type may start that
 * @param name that of the field, the method or the effect
 * @param version the one that this code writes, which is 1 until there is a migration. It is 0 if
 *     this code only reads, as for a method to which it sends no message
 * @param shapes the table of {@link Shape}s for each version that this code reads: its own, and one
 *     for each migration
 */
public record Place(
    Language language,
    String type,
    Kind kind,
    String name,
    int version,
    Map<Integer, List<Shape>> shapes) {

  /**
   * The attachments of raw sockets count as messages to a method of this name, which no type can
   * have. A kind of their own would make the record unreadable for a node of format 5.
   */
  public static final String ATTACHMENTS = "attachmentOf";

  public String label() {
    return Written.labelOf(type, kind, name);
  }

  /** The same method, once some other code is known to send to it. */
  public Place asWritten() {
    return new Place(language, type, kind, name, Math.max(1, version), shapes);
  }

  /** The same, if no doubted member had a default. */
  Place withoutDoubtedDefaults() {
    Map<Integer, List<Shape>> strict = new TreeMap<>(shapes);
    strict.replaceAll((_, table) -> Shape.settle(table, Shape.IfAbsent.UNKNOWN));
    return new Place(language, type, kind, name, version, strict);
  }

  /** A message's shape is a struct of its arguments, and an effect's is that of its input. */
  public enum Kind {
    CELL,
    MAP,
    LOG,
    MESSAGE,
    EFFECT,

    /**
     * Fields that cannot be seen. For a compiled package the shape is a digest of its code. For a
     * Java type whose constructor throws, it is that of one field of its class.
     */
    PACKAGE;

    public boolean isField() {
      return this == CELL || this == MAP || this == LOG;
    }
  }

  /** It decides how values are stored, and the words of advice. Kotlin counts as Java. */
  public enum Language {
    JAVA,
    TYPESCRIPT
  }
}
