package io.tenure.runtime.shapes;

import java.util.List;
import java.util.Map;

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

  /** A message's shape is a struct of its arguments, and an effect's is that of its input. */
  public enum Kind {
    CELL,
    MAP,
    LOG,
    MESSAGE,
    EFFECT,

    /** The fields whose types a compiled package hides. Their shape is a digest of its code. */
    PACKAGE;

    boolean isField() {
      return this == CELL || this == MAP || this == LOG;
    }
  }

  /** It decides how values are stored, and the words of advice. Kotlin counts as Java. */
  public enum Language {
    JAVA,
    TYPESCRIPT
  }
}
