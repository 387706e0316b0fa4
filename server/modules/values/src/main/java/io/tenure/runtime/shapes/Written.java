package io.tenure.runtime.shapes;

import java.util.List;

/**
 * A shape with which some code has written to a {@link Place}, so that such values may be stored.
 * Its JSON is a stored format.
 */
public record Written(
    Place.Language language,
    String type,
    Place.Kind kind,
    String name,
    int version,
    List<Shape> shapes) {

  public static Written by(Place place) {
    return new Written(
        place.language(),
        place.type(),
        place.kind(),
        place.name(),
        place.version(),
        Shape.settle(place.shapes().get(place.version()), Shape.IfAbsent.IMPLIED));
  }

  /** As an operator names it, such as "wallet.balance". A method's name ends in brackets. */
  public String label() {
    return labelOf(type, kind, name);
  }

  /** Cells, maps and logs share their names, so their kind plays no part. */
  static String labelOf(String type, Place.Kind kind, String name) {
    return switch (kind) {
      case CELL, MAP, LOG -> type + "." + name;
      case MESSAGE -> type + "." + name + "()";
      case PACKAGE -> type + ":" + name;
      case EFFECT -> "effect:" + name;
    };
  }

  /** Whether its values lie in outboxes, and not in objects' state. */
  public boolean isPendingWork() {
    return (kind == Place.Kind.MESSAGE && !isAttachment()) || kind == Place.Kind.EFFECT;
  }

  boolean isAttachment() {
    return kind == Place.Kind.MESSAGE && name.equals(Place.ATTACHMENTS);
  }
}
