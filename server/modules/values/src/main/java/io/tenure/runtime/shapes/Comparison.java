package io.tenure.runtime.shapes;

import io.tenure.runtime.shapes.Doubt.Remedy;
import io.tenure.runtime.shapes.Shape.Any;
import io.tenure.runtime.shapes.Shape.Constant;
import io.tenure.runtime.shapes.Shape.Container;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import io.tenure.runtime.shapes.Shape.Member;
import io.tenure.runtime.shapes.Shape.Scalar;
import io.tenure.runtime.shapes.Shape.Struct;
import io.tenure.runtime.shapes.Shape.Union;
import io.tenure.runtime.shapes.Shape.Variants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says whether all values that were written with one shape keep their meaning under another.
 *
 * <p>To add something is certain, if values that lack it get a default. To remove something that is
 * stored by its name is certain too, since a reader sees that name and does not misread it. To do
 * both in one part is not, because that is just what a rename looks like.
 */
final class Comparison {
  /** What a type may lose, by what becomes of a value that still has it. */
  enum Losses {
    /** The value is read without the member, or is refused and harms no other. */
    ANY,

    /** Work that has a lost constant or variant could never be done. */
    MEMBERS,

    /** Nor could work that has a lost member. */
    NONE
  }

  private record Pair(int written, int read) {}

  private final List<Shape> written;
  private final List<Shape> read;
  private final Losses losses;
  private final Map<Pair, Doubt> doubts = new HashMap<>();

  /** Shapes may be recursive, so a pair counts as certain from the moment that it is first met. */
  private final Set<Pair> met = new HashSet<>();

  Comparison(List<Shape> written, List<Shape> read, Losses losses) {
    this.losses = losses;
    this.written = written;
    this.read = read;
  }

  static Optional<Doubt> of(List<Shape> written, List<Shape> read, Losses losses) {
    var comparison = new Comparison(written, read, losses);
    return comparison.settle(() -> comparison.compare(0, 0));
  }

  /** Whether one option of the written table can be read as one of the other. */
  boolean isCertain(Shape before, Shape now) {
    return settle(() -> compareOne(before, now)).isEmpty();
  }

  private Optional<Doubt> settle(Supplier<Optional<Doubt>> verdict) {
    while (true) {
      int known = doubts.size();
      Optional<Doubt> doubt = verdict.get();
      if (doubts.size() == known) {
        return doubt;
      }
      // A verdict may have rested on a pair that has turned out doubtful since.
      met.clear();
      if (doubt.isPresent()) {
        return doubt;
      }
    }
  }

  private Optional<Doubt> compare(int from, int to) {
    var pair = new Pair(from, to);
    if (!doubts.containsKey(pair) && met.add(pair)) {
      compareOptions(optionsOf(written, from), optionsOf(read, to))
          .ifPresent(doubt -> doubts.put(pair, doubt));
    }
    return Optional.ofNullable(doubts.get(pair));
  }

  /** The options of a union and of those within it, or else just the shape itself. */
  static List<Shape> optionsOf(List<Shape> table, int position) {
    Set<Integer> positions = new LinkedHashSet<>();
    addOptions(table, position, positions);
    return positions.stream().map(table::get).filter(it -> !(it instanceof Union)).toList();
  }

  private static void addOptions(List<Shape> table, int position, Set<Integer> positions) {
    if (positions.add(position) && table.get(position) instanceof Union(var options)) {
      options.forEach(option -> addOptions(table, option, positions));
    }
  }

  private Optional<Doubt> compareOptions(List<Shape> before, List<Shape> now) {
    Set<Shape> constants = new HashSet<>(now.stream().filter(Constant.class::isInstance).toList());
    Set<Shape> added = new LinkedHashSet<>(now);
    List<Shape> removed = new ArrayList<>();
    for (Shape option : before) {
      Optional<Shape> reader =
          constants.contains(option)
              ? Optional.of(option)
              : now.stream().filter(it -> compareOne(option, it).isEmpty()).findFirst();
      if (reader.isPresent()) {
        added.remove(reader.get());
      } else if (isKnownByName(option, now)) {
        removed.add(option);
      } else {
        return Optional.of(doubtAbout(option, now));
      }
    }
    if (removed.isEmpty()) {
      return Optional.empty();
    }
    return added.isEmpty()
        ? loss(nameOf(removed.getFirst(), written)).filter(_ -> losses != Losses.ANY)
        : replacement(nameOf(removed.getFirst(), written), nameOf(added.iterator().next(), read));
  }

  /** Whether its values show that they are none of these options. */
  private boolean isKnownByName(Shape option, List<Shape> now) {
    return switch (option) {
      case Constant constant ->
          constant.name().equals(constant.stored())
              && now.stream()
                  .noneMatch(it -> it instanceof Constant other && areStoredAlike(constant, other));
      case Struct struct -> tagOf(struct, written).isPresent() && rivalsOf(struct, now).isEmpty();
      default -> false;
    };
  }

  /** The options that could have been meant as the next version of this one. */
  private List<Shape> rivalsOf(Shape option, List<Shape> now) {
    Optional<Map.Entry<String, Constant>> tag =
        option instanceof Struct struct ? tagOf(struct, written) : Optional.empty();
    return now.stream()
        .filter(it -> it.getClass().equals(option.getClass()))
        .filter(
            it -> !(it instanceof Struct other && tag.isPresent() && excludes(other, tag.get())))
        .toList();
  }

  private boolean excludes(Struct struct, Map.Entry<String, Constant> tag) {
    Member member = struct.members().get(tag.getKey());
    return member != null
        && read.get(member.shape()) instanceof Constant other
        && !other.stored().equals(tag.getValue().stored());
  }

  /** A member whose type is one named constant tells the variants of a union apart. */
  private static Optional<Map.Entry<String, Constant>> tagOf(Struct struct, List<Shape> table) {
    return struct.members().entrySet().stream()
        .flatMap(
            member ->
                table.get(member.getValue().shape()) instanceof Constant constant
                        && constant.name().equals(constant.stored())
                    ? Stream.of(Map.entry(member.getKey(), constant))
                    : Stream.empty())
        .findFirst();
  }

  private Doubt doubtAbout(Shape option, List<Shape> now) {
    if (option instanceof Constant constant) {
      return otherMeaning(
          constant.label() == null ? constant.name() : constant.label(), constant.stored());
    }
    return rivalsOf(option, now).stream()
        .filter(it -> !(it instanceof Scalar))
        .flatMap(it -> compareOne(option, it).stream())
        .max(Comparator.comparingInt(it -> it.path().size()))
        .orElseGet(() -> retyping(option, now));
  }

  private Optional<Doubt> compareOne(Shape before, Shape now) {
    return switch (now) {
      case Any _ -> Optional.empty();
      case Struct struct when before instanceof Struct old -> compareStructs(old, struct);
      case Variants variants when before instanceof Variants old -> compareVariants(old, variants);
      case Container container
          when before instanceof Container old && old.name().equals(container.name()) ->
          compareContainers(old, container);
      default ->
          isSameValue(before, now) ? Optional.empty() : Optional.of(retyping(before, List.of(now)));
    };
  }

  private static Doubt otherMeaning(String name, String stored) {
    return new Doubt(
        "has stored %s as %s, which no longer means that".formatted(name, stored),
        Remedy.MIGRATION);
  }

  private static boolean areStoredAlike(Constant one, Constant other) {
    return one.scalar().equals(other.scalar()) && one.stored().equals(other.stored());
  }

  private static boolean isRelabelled(String before, String now) {
    return before != null && now != null && !before.equals(now);
  }

  /** A constant keeps its meaning if it gains or loses a name, but not if it gets another. */
  private static boolean isSameValue(Shape before, Shape now) {
    if (before instanceof Constant(var scalar, var stored, var name, var label)) {
      return now.equals(new Scalar(scalar))
          || (now instanceof Constant other
              && areStoredAlike((Constant) before, other)
              && !isRelabelled(label, other.label())
              && (other.name().equals(name) || other.name().equals(stored) || name.equals(stored)));
    }
    return before instanceof Scalar && before.equals(now);
  }

  private Optional<Doubt> compareContainers(Container before, Container now) {
    if (now.required() > before.required()) {
      return Optional.of(
          new Doubt("now needs %d elements".formatted(now.required()), Remedy.MIGRATION));
    }
    return IntStream.range(0, Math.max(before.parts().size(), now.parts().size()))
        .mapToObj(at -> compare(before.partAt(at), now.partAt(at)).map(it -> it.within("[]")))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<Doubt> compareVariants(Variants before, Variants now) {
    List<String> removed = namesOnlyIn(before.byName(), now.byName());
    List<String> added = namesOnlyIn(now.byName(), before.byName());
    if (!removed.isEmpty() && !added.isEmpty()) {
      return replacement(removed.getFirst(), added.getFirst());
    } else if (!removed.isEmpty() && losses != Losses.ANY) {
      return loss(removed.getFirst());
    }
    return before.byName().keySet().stream()
        .filter(now.byName()::containsKey)
        .flatMap(
            name ->
                compare(before.byName().get(name), now.byName().get(name))
                    .map(it -> it.within(name))
                    .stream())
        .findFirst();
  }

  private Optional<Doubt> compareStructs(Struct before, Struct now) {
    for (Map.Entry<String, Member> old : before.members().entrySet()) {
      Member member = now.members().get(old.getKey());
      if (member != null && isRelabelled(old.getValue().label(), member.label())) {
        return Optional.of(otherMeaning(old.getValue().label(), old.getKey()));
      }
      OptionalInt to = now.shapeOf(old.getKey());
      Optional<Doubt> doubt =
          to.isEmpty() ? Optional.empty() : compare(old.getValue().shape(), to.getAsInt());
      if (doubt.isPresent()) {
        return doubt.map(it -> it.within(old.getKey()));
      }
    }
    return doubtAboutAdded(before, now)
        .or(() -> compareOthers(before, now))
        .or(() -> doubtAboutLost(before, now));
  }

  private Optional<Doubt> doubtAboutLost(Struct before, Struct now) {
    if (losses != Losses.NONE || now.others().isPresent()) {
      return Optional.empty();
    }
    return namesOnlyIn(before.members(), now.members()).stream()
        .findFirst()
        .map("'%s'"::formatted)
        .or(() -> Optional.of("its index signature").filter(_ -> before.others().isPresent()))
        .flatMap(Comparison::loss);
  }

  private static Optional<Doubt> loss(String removed) {
    return Optional.of(new Doubt("has lost " + removed, Remedy.KEEPING));
  }

  private static Optional<Doubt> doubtAboutAdded(Struct before, Struct now) {
    List<String> removed = namesOnlyIn(before.members(), now.members());
    for (String added : namesOnlyIn(now.members(), before.members())) {
      IfAbsent ifAbsent = now.members().get(added).ifAbsent();
      // A member that is renamed keeps its default, so only a new default says that it is new.
      Optional<String> withDefault =
          removed.stream()
              .filter(it -> before.members().get(it).ifAbsent() == IfAbsent.DECLARED)
              .findFirst();
      if (withDefault.isPresent()) {
        return replacement("'%s'".formatted(withDefault.get()), "'%s'".formatted(added));
      } else if (!removed.isEmpty() && ifAbsent != IfAbsent.DECLARED) {
        return replacement("'%s'".formatted(removed.getFirst()), "'%s'".formatted(added))
            .map(it -> new Doubt(it.change(), Remedy.DEFAULT_UNLESS_RENAMED));
      } else if (ifAbsent == IfAbsent.UNKNOWN) {
        return Optional.of(
            new Doubt("has gained '%s', which has no default".formatted(added), Remedy.DEFAULT));
      }
    }
    return Optional.empty();
  }

  private Optional<Doubt> compareOthers(Struct before, Struct now) {
    if (before.others().isEmpty()) {
      return Optional.empty();
    } else if (now.others().isPresent()) {
      return compare(before.others().getAsInt(), now.others().getAsInt()).map(it -> it.within("*"));
    }
    return namesOnlyIn(now.members(), before.members()).stream()
        .findFirst()
        .flatMap(added -> replacement("its index signature", "'%s'".formatted(added)));
  }

  private static List<String> namesOnlyIn(Map<String, ?> some, Map<String, ?> others) {
    return some.keySet().stream().filter(name -> !others.containsKey(name)).sorted().toList();
  }

  private static Optional<Doubt> replacement(String removed, String added) {
    return Optional.of(
        new Doubt(
            "has lost %s and gained %s, which may be a rename".formatted(removed, added),
            Remedy.MIGRATION));
  }

  private Doubt retyping(Shape before, List<Shape> now) {
    List<String> names = now.stream().limit(4).map(it -> nameOf(it, read)).toList();
    return new Doubt(
        "was stored as %s, and is now declared as %s"
            .formatted(
                nameOf(before, written), names.isEmpty() ? "nothing" : String.join(" or ", names)),
        Remedy.MIGRATION);
  }

  private static String nameOf(Shape shape, List<Shape> table) {
    return switch (shape) {
      case Any _ -> "any value";
      case Scalar(var name) -> name;
      case Constant constant -> "the constant " + constant.name();
      case Container container -> container.name();
      case Struct struct ->
          tagOf(struct, table)
              .map(tag -> "the variant " + tag.getValue().name())
              .orElse("a value with members");
      case Union _, Variants _ -> "one of several variants";
    };
  }
}
