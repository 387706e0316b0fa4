package io.tenure.runtime.shapes;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.runtime.shapes.Doubt.Remedy;
import io.tenure.runtime.shapes.Shape.Container;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import io.tenure.runtime.shapes.Shape.Struct;
import io.tenure.runtime.shapes.Shape.Variants;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a member that one part of a value has lost while another part has gained one. A {@link
 * Comparison} takes each of those changes for certain, but together they are what a move looks
 * like.
 *
 * <p>Java's reader refuses every such value. TypeScript's accepts it, so there the doubt is about a
 * member of the same name that has no declared default.
 */
final class MovedMembers {
  /** The shapes with which one part was written and is read. */
  private record Part(Shape before, Shape now) {}

  private record Changes(Set<String> lost, Set<String> gained) {
    Changes() {
      this(new TreeSet<>(), new TreeSet<>());
    }

    void add(Changes other) {
      lost.addAll(other.lost);
      gained.addAll(other.gained);
    }
  }

  private final List<Shape> written;
  private final List<Shape> read;
  private final boolean isJava;
  private final Map<Part, List<Part>> inner = new LinkedHashMap<>();

  private MovedMembers(List<Shape> written, List<Shape> read, Place.Language language) {
    this.written = written;
    this.read = read;
    this.isJava = language == Place.Language.JAVA;
  }

  static Optional<Doubt> of(List<Shape> written, List<Shape> read, Place.Language language) {
    return new MovedMembers(written, read, language).find();
  }

  private Optional<Doubt> find() {
    List<Part> whole = partsAt(0, 0).toList();
    Changes all = changesWithin(whole);
    return clash(all, all).isEmpty()
        ? Optional.empty()
        : allWithin(whole).stream().flatMap(part -> doubtAbout(part).stream()).findFirst();
  }

  /** A value has one of its variants, but all of its members, and any number of elements. */
  private Optional<Doubt> doubtAbout(Part part) {
    if (part.before() instanceof Container) {
      Changes elements = changesWithin(List.of(part));
      return clash(elements, elements);
    } else if (part.before() instanceof Struct) {
      Changes earlier = changesOf(part);
      for (Part member : innerOf(part)) {
        Changes next = changesWithin(List.of(member));
        Optional<Doubt> doubt = clash(earlier, next).or(() -> clash(next, earlier));
        if (doubt.isPresent()) {
          return doubt;
        }
        earlier.add(next);
      }
    }
    return Optional.empty();
  }

  private Optional<Doubt> clash(Changes one, Changes other) {
    return one.lost().stream()
        .flatMap(
            lost ->
                other.gained().stream()
                    .filter(gained -> isJava || gained.equals(lost))
                    .map(gained -> doubt(lost, gained)))
        .findFirst();
  }

  private Doubt doubt(String lost, String gained) {
    return new Doubt(
        "has lost '%s' in one part and gained '%s' in another, which may be a move"
            .formatted(lost, gained),
        Remedy.DEFAULT_UNLESS_RENAMED);
  }

  private Changes changesWithin(List<Part> parts) {
    var changes = new Changes();
    allWithin(parts).forEach(part -> changes.add(changesOf(part)));
    return changes;
  }

  private Changes changesOf(Part part) {
    var changes = new Changes();
    if (part instanceof Part(Struct before, Struct now)) {
      before.members().keySet().stream()
          .filter(name -> !now.members().containsKey(name) && now.others().isEmpty())
          .forEach(changes.lost()::add);
      now.members().keySet().stream()
          .filter(name -> !before.members().containsKey(name))
          .filter(name -> now.members().get(name).ifAbsent() != IfAbsent.DECLARED)
          .forEach(changes.gained()::add);
    }
    return changes;
  }

  private Set<Part> allWithin(List<Part> parts) {
    Set<Part> found = new LinkedHashSet<>(parts);
    var waiting = new ArrayDeque<>(parts);
    while (!waiting.isEmpty()) {
      innerOf(waiting.remove()).stream().filter(found::add).forEach(waiting::add);
    }
    return found;
  }

  private List<Part> innerOf(Part part) {
    return inner.computeIfAbsent(part, _ -> findInner(part).toList());
  }

  private Stream<Part> findInner(Part part) {
    return switch (part) {
      case Part(Struct before, Struct now) ->
          Stream.concat(
              shared(before.members(), now.members())
                  .flatMap(
                      it ->
                          partsAt(before.members().get(it).shape(), now.members().get(it).shape())),
              before.others().isPresent() && now.others().isPresent()
                  ? partsAt(before.others().getAsInt(), now.others().getAsInt())
                  : Stream.empty());
      case Part(Variants before, Variants now) ->
          shared(before.byName(), now.byName())
              .flatMap(it -> partsAt(before.byName().get(it), now.byName().get(it)));
      case Part(Container before, Container now) ->
          IntStream.range(0, Math.min(before.parts().size(), now.parts().size()))
              .boxed()
              .flatMap(at -> partsAt(before.parts().get(at), now.parts().get(at)));
      default -> Stream.empty();
    };
  }

  private static Stream<String> shared(Map<String, ?> some, Map<String, ?> others) {
    return some.keySet().stream().filter(others::containsKey).sorted();
  }

  /** An option of a union is followed only if no other is of its kind, as beside a null. */
  private Stream<Part> partsAt(int from, int to) {
    var before = Comparison.optionsOf(written, from).stream().collect(groupingBy(Shape::getClass));
    var now = Comparison.optionsOf(read, to).stream().collect(groupingBy(Shape::getClass));
    return Stream.of(Struct.class, Variants.class, Container.class)
        .filter(kind -> before.getOrDefault(kind, List.of()).size() == 1)
        .filter(kind -> now.getOrDefault(kind, List.of()).size() == 1)
        .map(kind -> new Part(before.get(kind).getFirst(), now.get(kind).getFirst()));
  }
}
