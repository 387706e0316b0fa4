package io.tenure.runtime.json;

import io.tenure.runtime.Limits;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.ShownJson;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.Tree.Items;
import io.tenure.runtime.values.Tree.Members;
import io.tenure.runtime.values.Tree.Text;
import io.tenure.runtime.values.TypeShapes;
import io.tenure.runtime.values.Unshown;
import io.tenure.runtime.values.ValueJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds a part of an edited Java value that its declared type would not make what it was. */
final class JavaDoubts {
  /** The kinds that fit a shape, but behave otherwise than what is made for that shape. */
  private static final Map<String, Set<String>> UNUSUAL_KINDS =
      Map.of(
          "List",
              Set.of(
                  "LinkedHashSet",
                  "TreeSet",
                  "EnumSet",
                  "PriorityQueue",
                  "ConcurrentSkipListSet",
                  "KeySetView",
                  "CopyOnWriteArraySet"),
          "Set", Set.of("TreeSet", "EnumSet", "ConcurrentSkipListSet"),
          "Map", Set.of("TreeMap", "EnumMap", "ConcurrentSkipListMap"),
          "Queue", Set.of("PriorityQueue"),
          "java.util.Date", Set.of("Timestamp", "Time", "java.sql.Date"));

  private final List<Shape> table;
  private final Notes notes;

  /** For each member and each level of its containers, one part that lies there or deeper. */
  private final Map<String, Unshown> within = new HashMap<>();

  private JavaDoubts(List<Shape> table, Notes notes) {
    this.table = table;
    this.notes = notes;
  }

  /** Throws an {@link IllegalArgumentException} that names the note. */
  static void requireNone(Tree value, List<Shape> table, Notes notes) {
    var doubts = new JavaDoubts(table, notes);
    for (Unshown part : notes.unshown()) {
      refuseIf(part.isBeyondAnyType(), part);
      String place = part.place();
      while (part.needsAType()
          && doubts.within.putIfAbsent(place, part) == null
          && place.endsWith(Unshown.ELEMENT)) {
        place = place.substring(0, place.length() - Unshown.ELEMENT.length());
      }
    }
    doubts.check(value, table.getFirst(), Unshown.WHOLE);
  }

  private void check(Tree value, Shape shape, String place) {
    if (value.equals(Tree.NULL) && !isUndeclared(shape)) {
      checkNull(shape, place);
      return;
    }
    Map<String, Tree> members = value instanceof Members it ? it.byName() : Map.of();
    switch (shape) {
      case Shape _ when isUndeclared(shape) -> checkUndeclared(value, place);
      case Shape.Scalar(String name) -> refuseUnusual(name, place);
      case Shape.Container container -> checkContainer(value, container, place);
      case Shape.Variants(Map<String, Integer> byName) -> {
        Integer variant =
            members.get(ShownJson.TYPE) instanceof Text(String name) ? byName.get(name) : null;
        check(value, variant == null ? new Shape.Any() : table.get(variant), place);
      }
      case Shape.Struct struct ->
          members.forEach(
              (name, member) ->
                  check(
                      member,
                      Optional.ofNullable(struct.members().get(name))
                          .map(it -> table.get(it.shape()))
                          .orElseGet(Shape.Any::new),
                      name));
      default -> {}
    }
  }

  /** Where the type has an {@code Optional} or the like, a null becomes an empty one. */
  private void checkNull(Shape shape, String place) {
    String kind =
        switch (shape) {
          case Shape.Container container -> container.name();
          case Shape.Scalar(String name) -> name.substring(name.lastIndexOf('.') + 1);
          default -> "";
        };
    if (!ValueJson.EMPTY_AS_NULL.contains(kind)) {
      return;
    }
    var none = new Unshown(Unshown.NULL, place);
    refuseIf(notes.has(none), none);
    var empty = new Unshown(kind, place);
    if (!notes.has(empty)) {
      throw new IllegalArgumentException(
          Limits.shorten(
              "it has a null that would become an empty %s. Change it by a method, or add the note \"%s\""
                  .formatted(kind, empty)));
    }
  }

  private void checkContainer(Tree value, Shape.Container shape, String place) {
    refuseUnusual(shape.name(), place);
    String inner = place + Unshown.ELEMENT;
    Shape last = table.get(shape.parts().getLast());
    if (shape.name().equals("Optional") || shape.name().equals("AtomicReference")) {
      check(value, last, inner);
      return;
    } else if (value instanceof Members && isUndeclared(table.get(shape.parts().getFirst()))) {
      checkUndeclared(Tree.NULL, inner);
    }
    Marks.partsOf(value).forEach(it -> check(it, last, inner));
  }

  private void checkUndeclared(Tree value, String place) {
    refuseIf(within.containsKey(place), within.get(place));
    if (value instanceof Members(Map<String, Tree> members)) {
      // The members of a class have places of their own, and a map's values do not.
      boolean isOfClass = members.containsKey(ShownJson.TYPE);
      members.forEach((name, member) -> checkUndeclared(member, isOfClass ? name : place));
    } else if (value instanceof Items(List<Tree> items)) {
      items.forEach(it -> checkUndeclared(it, place));
    }
  }

  private static boolean isUndeclared(Shape shape) {
    return shape instanceof Shape.Any || shape.equals(TypeShapes.OF_ANY_CLASS);
  }

  private void refuseUnusual(String shape, String place) {
    for (String kind : UNUSUAL_KINDS.getOrDefault(shape, Set.of())) {
      refuseIf(notes.has(new Unshown(kind, place)), new Unshown(kind, place));
    }
  }

  private static void refuseIf(boolean isInDoubt, Unshown part) {
    if (isInDoubt) {
      throw new IllegalArgumentException(Limits.shorten("it " + part.objection()));
    }
  }
}
