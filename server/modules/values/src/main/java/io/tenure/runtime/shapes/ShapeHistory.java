package io.tenure.runtime.shapes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Every shape with which a cluster's code has ever written. Nothing rewrites old values, so new
 * code is compared with all of them, and not only with those of the version that it replaces.
 */
public record ShapeHistory(List<Written> entries) {
  public static final ShapeHistory EMPTY = new ShapeHistory(List.of());

  /** Says which earlier shapes the code may misread, or be unable to read. */
  public List<Objection> objectionsTo(List<Place> places) {
    Map<String, List<Written>> byLabel = entries.stream().collect(groupingBy(Written::label));
    Stream<Objection> toShapes =
        places.stream()
            .flatMap(place -> objectionsTo(place, byLabel.getOrDefault(labelOf(place), List.of())));
    return Stream.concat(toShapes, possibleRenames(places, byLabel.keySet())).toList();
  }

  /** A field that is gone while a new one comes may be that one, whose values would be hidden. */
  private Stream<Objection> possibleRenames(List<Place> places, Set<String> recorded) {
    Set<String> declared = places.stream().map(ShapeHistory::labelOf).collect(toSet());
    Map<String, List<Place>> gainedByType =
        places.stream()
            .filter(it -> it.kind().isField() && !recorded.contains(labelOf(it)))
            .collect(groupingBy(Place::type));
    return entries.stream()
        .filter(it -> it.kind().isField() && !declared.contains(it.label()))
        .filter(it -> gainedByType.containsKey(it.type()))
        .map(lost -> Objection.toRename(lost, gainedByType.get(lost.type())));
  }

  private static String labelOf(Place place) {
    return Written.labelOf(place.type(), place.kind(), place.name());
  }

  /**
   * Code may always go back to a shape that it has had. All later ones were certain changes of
   * that, so its reader refuses those of their values that it has no meaning for.
   */
  private static Stream<Objection> objectionsTo(Place place, List<Written> earlier) {
    int version = Math.max(1, place.version());
    var own =
        new Written(
            place.language(),
            place.type(),
            place.kind(),
            place.name(),
            version,
            place.shapes().get(version));
    boolean goesBack = earlier.contains(own);
    return earlier.reversed().stream()
        .filter(it -> !goesBack || it.version() != version)
        .flatMap(it -> Objection.between(it, place).stream());
  }

  /** The shapes of one place stay together, in the order in which they came. */
  public ShapeHistory with(List<Place> places) {
    Stream<Written> added = places.stream().filter(it -> it.version() > 0).map(Written::by);
    return new ShapeHistory(
        Stream.concat(entries.stream(), added)
            .distinct()
            .sorted(Comparator.comparing(Written::label))
            .toList());
  }

  public ShapeHistory without(Predicate<Written> isUnwanted) {
    return new ShapeHistory(entries.stream().filter(isUnwanted.negate()).toList());
  }
}
