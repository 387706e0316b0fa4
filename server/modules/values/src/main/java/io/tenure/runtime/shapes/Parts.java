package io.tenure.runtime.shapes;

import io.tenure.runtime.shapes.Shape.Constant;
import io.tenure.runtime.shapes.Shape.Container;
import io.tenure.runtime.shapes.Shape.Struct;
import io.tenure.runtime.shapes.Shape.Variants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pairs the parts of a written shape with those that read them. Nothing stored says which option of
 * a union a value had, so an option is paired with every one that can read it, unless it is still
 * there with all the same members.
 */
final class Parts {
  /** The shapes with which one part was written and is read. */
  record Part(Shape before, Shape now) {}

  /** The positions of the shapes of a member or an element, which may be unions. */
  private record Slot(int from, int to) {}

  private static final Slot WHOLE = new Slot(0, 0);
  private static final List<Function<Part, Shape>> SIDES = List.of(Part::before, Part::now);

  private final List<Shape> written;
  private final List<Shape> read;
  private final Comparison comparison;
  private final Map<Slot, List<Part>> possible = new HashMap<>();
  private final Map<Slot, List<Part>> paired = new HashMap<>();

  /** The parts that have lost or gained a member, at any depth. */
  private final Set<Part> changed = new HashSet<>();

  Parts(List<Shape> written, List<Shape> read) {
    this.written = written;
    this.read = read;
    this.comparison = new Comparison(written, read, Comparison.Losses.ANY);
    List<Part> innermostFirst =
        List.copyOf(allWithin(possibleIn(WHOLE), this::possibleIn)).reversed();
    int known;
    do {
      known = changed.size();
      innermostFirst.stream().filter(this::hasChanged).forEach(changed::add);
    } while (changed.size() > known);
  }

  /** The options of the whole value in which something has changed. */
  List<Part> outermost() {
    return pairedIn(WHOLE);
  }

  List<Part> innerOf(Part part) {
    return slotsOf(part).flatMap(slot -> pairedIn(slot).stream()).toList();
  }

  /** These parts, and those at any depth within them. */
  Set<Part> allWithin(List<Part> parts) {
    return allWithin(parts, this::pairedIn);
  }

  private static Set<Part> allWithin(List<Part> parts, Function<Slot, List<Part>> partsIn) {
    Set<Part> found = new LinkedHashSet<>(parts);
    var waiting = new ArrayDeque<>(parts);
    while (!waiting.isEmpty()) {
      slotsOf(waiting.remove())
          .flatMap(slot -> partsIn.apply(slot).stream())
          .filter(found::add)
          .forEach(waiting::add);
    }
    return found;
  }

  private boolean hasChanged(Part part) {
    return (part instanceof Part(Struct before, Struct now)
            && !before.members().keySet().equals(now.members().keySet()))
        || slotsOf(part).anyMatch(slot -> !changesAmong(possibleIn(slot)).isEmpty());
  }

  private List<Part> pairedIn(Slot slot) {
    return paired.computeIfAbsent(slot, _ -> changesAmong(possibleIn(slot)));
  }

  /**
   * The pairs of the options that have no unchanged counterpart. They are paired with each other.
   * One that is left over has merged with an unchanged option, or has split from one.
   */
  private List<Part> changesAmong(List<Part> pairs) {
    List<Part> same = pairs.stream().filter(it -> !changed.contains(it)).toList();
    List<Part> rest = without(without(pairs, same, Part::before), same, Part::now);
    List<Part> taken = Stream.concat(same.stream(), rest.stream()).toList();
    List<Part> changes = new ArrayList<>(rest);
    SIDES.forEach(side -> changes.addAll(without(pairs, taken, side)));
    return changes;
  }

  private static List<Part> without(
      List<Part> pairs, Collection<Part> others, Function<Part, Shape> side) {
    Set<Shape> taken = new HashSet<>(others.stream().map(side).toList());
    return pairs.stream().filter(it -> !taken.contains(side.apply(it))).toList();
  }

  private List<Part> possibleIn(Slot slot) {
    return possible.computeIfAbsent(
        slot,
        _ -> {
          List<Shape> readers = withParts(read, slot.to());
          return withParts(written, slot.from()).stream()
              .flatMap(old -> readers.stream().map(now -> new Part(old, now)))
              .filter(it -> !haveOtherTags(it) && comparison.isCertain(it.before(), it.now()))
              .toList();
        });
  }

  private static List<Shape> withParts(List<Shape> table, int position) {
    return Comparison.optionsOf(table, position).stream()
        .filter(it -> it instanceof Struct || it instanceof Variants || it instanceof Container)
        .toList();
  }

  /** This spares a union of many tagged variants the comparison of each with every other. */
  private boolean haveOtherTags(Part part) {
    return part instanceof Part(Struct before, Struct now)
        && shared(before.members(), now.members())
            .anyMatch(
                name ->
                    written.get(before.members().get(name).shape()) instanceof Constant one
                        && read.get(now.members().get(name).shape()) instanceof Constant other
                        && !one.stored().equals(other.stored()));
  }

  private static Stream<Slot> slotsOf(Part part) {
    return switch (part) {
      case Part(Struct before, Struct now) ->
          Stream.concat(
              before.members().keySet().stream()
                  .sorted()
                  .flatMap(
                      name ->
                          now.shapeOf(name).stream()
                              .mapToObj(to -> new Slot(before.members().get(name).shape(), to))),
              before.others().isPresent() && now.others().isPresent()
                  ? Stream.of(new Slot(before.others().getAsInt(), now.others().getAsInt()))
                  : Stream.empty());
      case Part(Variants before, Variants now) ->
          shared(before.byName(), now.byName())
              .map(name -> new Slot(before.byName().get(name), now.byName().get(name)));
      case Part(Container before, Container now) ->
          IntStream.range(0, Math.max(before.parts().size(), now.parts().size()))
              .mapToObj(at -> new Slot(before.partAt(at), now.partAt(at)));
      default -> Stream.empty();
    };
  }

  private static Stream<String> shared(Map<String, ?> some, Map<String, ?> others) {
    return some.keySet().stream().filter(others::containsKey).sorted();
  }
}
