package io.tenure.runtime.shapes;

import io.tenure.runtime.shapes.Doubt.Remedy;
import io.tenure.runtime.shapes.Parts.Part;
import io.tenure.runtime.shapes.Shape.Container;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import io.tenure.runtime.shapes.Shape.Struct;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds a member that one part of a value has lost while another part has gained one. A {@link
 * Comparison} takes each of those changes for certain, but together they are what a move looks
 * like.
 *
 * <p>Java's reader refuses every such value. TypeScript's accepts it, so there the doubt is about a
 * member of the same name that has no declared default.
 */
final class MovedMembers {
  private record Changes(Set<String> lost, Set<String> gained) {
    Changes() {
      this(new TreeSet<>(), new TreeSet<>());
    }

    void add(Changes other) {
      lost.addAll(other.lost);
      gained.addAll(other.gained);
    }
  }

  private final Parts parts;
  private final boolean isJava;

  private MovedMembers(List<Shape> written, List<Shape> read, Place.Language language) {
    this.parts = new Parts(written, read);
    this.isJava = language == Place.Language.JAVA;
  }

  static Optional<Doubt> of(List<Shape> written, List<Shape> read, Place.Language language) {
    return new MovedMembers(written, read, language).find();
  }

  private Optional<Doubt> find() {
    List<Part> whole = parts.outermost();
    Changes all = changesWithin(whole);
    return clash(all, all).isEmpty()
        ? Optional.empty()
        : parts.allWithin(whole).stream().flatMap(part -> doubtAbout(part).stream()).findFirst();
  }

  /** A value has one of its variants, but all of its members, and any number of elements. */
  private Optional<Doubt> doubtAbout(Part part) {
    if (part.before() instanceof Container) {
      Changes elements = changesWithin(List.of(part));
      return clash(elements, elements);
    } else if (part.before() instanceof Struct) {
      Changes earlier = changesOf(part);
      for (Part member : parts.innerOf(part)) {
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

  private Changes changesWithin(List<Part> outer) {
    var changes = new Changes();
    parts.allWithin(outer).forEach(part -> changes.add(changesOf(part)));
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
}
