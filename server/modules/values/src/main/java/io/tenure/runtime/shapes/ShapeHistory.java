package io.tenure.runtime.shapes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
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
    return objectionsTo(places, List.of());
  }

  /** In the given types the same code may declare other fields, which is then no rename. */
  public List<Objection> objectionsTo(List<Place> places, List<String> typesWithComputedFields) {
    Map<String, List<Written>> byLabel = entries.stream().collect(groupingBy(Written::label));
    Set<Written> offered = writtenBy(places).collect(toSet());
    Stream<Objection> toShapes =
        places.stream()
            .flatMap(it -> objectionsTo(it, byLabel.getOrDefault(it.label(), List.of()), offered));
    Stream<Objection> toRenames =
        possibleRenames(places, byLabel.keySet())
            .filter(it -> !typesWithComputedFields.contains(it.earlier().type()));
    return Stream.concat(toShapes, toRenames).toList();
  }

  /**
   * Objects to the members that code is the first to add, if their defaults are doubted. Once any
   * recorded shape has such a member, older values have been read with it, and a refusal mends
   * nothing.
   */
  public List<Objection> doubtsAbout(List<Place> places) {
    List<Objection> all = new ArrayList<>();
    for (Place place : places) {
      Place strict = place.withoutDoubtedDefaults();
      if (!strict.equals(place)) {
        entries.reversed().stream()
            .filter(it -> it.label().equals(place.label()))
            .collect(groupingBy(Written::version))
            .forEach((_, earlier) -> all.addAll(doubtsOfAll(earlier, place, strict)));
      }
    }
    return all;
  }

  private static List<Objection> doubtsOfAll(List<Written> earlier, Place place, Place strict) {
    List<Written> certain =
        earlier.stream().filter(it -> Objection.between(it, place).isEmpty()).toList();
    List<Objection> doubts =
        certain.stream().flatMap(it -> Objection.between(it, strict).stream()).toList();
    return doubts.size() < certain.size()
        ? List.of()
        : doubts.stream().map(Objection::ofDoubtedDefault).toList();
  }

  /** A field that is gone while a new one comes may be that one, whose values would be hidden. */
  private Stream<Objection> possibleRenames(List<Place> places, Set<String> recorded) {
    Set<String> declared = places.stream().map(Place::label).collect(toSet());
    Map<String, List<Place>> gainedByType =
        places.stream()
            .filter(it -> it.kind().isField() && !recorded.contains(it.label()))
            .collect(groupingBy(Place::type));
    return entries.stream()
        .filter(it -> it.kind().isField() && !declared.contains(it.label()))
        .filter(it -> gainedByType.containsKey(it.type()))
        .map(lost -> Objection.toRename(lost, gainedByType.get(lost.type())));
  }

  private static Stream<Objection> objectionsTo(
      Place place, List<Written> earlier, Set<Written> offered) {
    Written own = Written.by(place.asWritten());
    int position = earlier.indexOf(own);
    List<Objection> objections = new ArrayList<>();
    boolean wasRolledBack = position >= 0;
    for (int i = earlier.size() - 1; i >= 0; i--) {
      Written other = earlier.get(i);
      wasRolledBack |= other.version() <= own.version();
      boolean isExcused =
          other.version() == own.version()
              ? position >= 0 && (i <= position || offered.contains(other) || follows(own, other))
              // Such values say so themselves, and were out of reach before this code came.
              : other.version() > own.version() && wasRolledBack;
      if (!isExcused) {
        Objection.between(other, place).ifPresent(objections::add);
      }
    }
    return objections.stream();
  }

  /**
   * Code may go back to a shape of which a later one was a certain change. Its reader refuses those
   * of the later values that it has no meaning for.
   */
  private static boolean follows(Written first, Written later) {
    return first.language() == later.language()
        && first.kind() == later.kind()
        && Comparison.of(first.shapes(), later.shapes(), Comparison.Losses.ANY).isEmpty();
  }

  private static Stream<Written> writtenBy(List<Place> places) {
    return places.stream().filter(it -> it.version() > 0).map(Written::by);
  }

  /** The shapes of one place stay together, in the order in which they were last given. */
  public ShapeHistory with(List<Place> places) {
    Set<Written> added = writtenBy(places).collect(toCollection(LinkedHashSet::new));
    return new ShapeHistory(
        Stream.concat(without(added::contains).entries.stream(), added.stream())
            .sorted(Comparator.comparing(Written::label))
            .toList());
  }

  public ShapeHistory without(Predicate<Written> isUnwanted) {
    return new ShapeHistory(entries.stream().filter(isUnwanted.negate()).toList());
  }
}
