package io.tenure.runtime.values;

import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.Shape.IfAbsent;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Describes a declared type as a table of {@link Shape}s, in which two types have the same shape if
 * {@link ValueReader} reads one as the other. It may run constructors, for their {@link Defaults}.
 */
public final class TypeShapes {
  /** A generic class may mention itself with ever longer type arguments. */
  private static final int MAX_DEPTH = 32;

  private static final int MAX_SHAPES = 5_000;

  /** Such a value names its own class, so the declared type says nothing of its members. */
  public static final Shape OF_ANY_CLASS = new Shape.Scalar("Object or open type");

  private static final Shape WHOLE_NUMBER = new Shape.Scalar("whole number");
  private static final Shape KOTLIN_DURATION = new Shape.Scalar("kotlin.time.Duration");

  private static final Set<Class<?>> WHOLE_NUMBERS =
      Set.of(Byte.class, Short.class, Integer.class, Long.class, BigInteger.class);

  /** The first that fits gives a container's name. */
  private static final List<Class<?>> CONTAINERS =
      List.of(
          SortedMap.class,
          Map.class,
          Map.Entry.class,
          SortedSet.class,
          Set.class,
          List.class,
          Queue.class,
          Optional.class,
          AtomicReference.class);

  private final List<Shape> table = new ArrayList<>();
  private final Map<DeclaredType, Integer> positions = new HashMap<>();
  private int depth;

  private TypeShapes() {}

  /** Throws {@link UnfitValue} if a declared default does not fit its member. */
  static List<Shape> of(DeclaredType type) {
    var shapes = new TypeShapes();
    shapes.positionOf(type);
    return List.copyOf(shapes.table);
  }

  /** One of a method's parameters. */
  public record Parameter(String name, Type type, boolean mayBeAbsent) {}

  /** The shape of a message. */
  public static List<Shape> ofArguments(DeclaredTypes types, List<Parameter> parameters) {
    var shapes = new TypeShapes();
    shapes.add(new Shape.Any());
    Map<String, Shape.Member> members = new TreeMap<>();
    for (Parameter each : parameters) {
      members.put(
          each.name(), member(shapes.positionOf(types.of(each.type())), each.mayBeAbsent()));
    }
    shapes.table.set(0, new Shape.Struct(members, OptionalInt.empty()));
    return List.copyOf(shapes.table);
  }

  /** An annotation outlives a rename of its member, so no default rules a rename out. */
  private static Shape.Member member(int shape, boolean mayBeAbsent) {
    return new Shape.Member(shape, mayBeAbsent ? IfAbsent.IMPLIED : IfAbsent.UNKNOWN);
  }

  private int positionOf(DeclaredType type) {
    Integer known = positions.get(type);
    if (known != null) {
      return known;
    }
    int position = add(new Shape.Any());
    if (depth < MAX_DEPTH && position < MAX_SHAPES) {
      positions.put(type, position);
      depth++;
      table.set(position, shapeOf(type));
      depth--;
    }
    return position;
  }

  private int add(Shape shape) {
    table.add(shape);
    return table.size() - 1;
  }

  private Shape shapeOf(DeclaredType type) {
    Class<?> raw = type.boxed;
    Conversion<?, ?> conversion = Conversions.forClass(raw);
    if (WHOLE_NUMBERS.contains(raw)) {
      return WHOLE_NUMBER;
    } else if (Scalars.CLASSES.contains(raw) || raw == byte[].class) {
      return new Shape.Scalar(raw.getSimpleName());
    } else if (conversion != null) {
      return new Shape.Scalar(conversion.type().getName());
    } else if (raw.isEnum()) {
      return constantsOf(raw);
    } else if (raw.isArray()) {
      return new Shape.Container("array", List.of(positionOf(type.element(0))));
    } else if (!ClassLayout.isOfJdk(raw) && raw.isSealed()) {
      return variantsOf(type);
    } else if (raw != Object.class && type.layout() instanceof Struct struct) {
      return membersOf(type, struct);
    }
    return containerOf(type).orElse(OF_ANY_CLASS);
  }

  private Shape constantsOf(Class<?> enumClass) {
    List<String> names =
        Arrays.stream(enumClass.getDeclaredFields())
            .filter(Field::isEnumConstant)
            .map(Field::getName)
            .sorted()
            .toList();
    return new Shape.Union(
        names.stream()
            .map(name -> add(new Shape.Constant("enum", name, name, /* label= */ null)))
            .toList());
  }

  private Shape variantsOf(DeclaredType type) {
    Map<String, Class<?>> classes = new TreeMap<>();
    type.variants().forEach(variant -> classes.put(type.storedNameOf(variant), variant));
    Map<String, Integer> byName = new TreeMap<>();
    classes.forEach(
        (name, variant) -> {
          DeclaredType narrowed = variant == type.boxed ? type : type.narrowedTo(variant);
          byName.put(
              name,
              variant.isSealed() && narrowed.layout() instanceof Struct struct
                  ? add(membersOf(narrowed, struct))
                  : positionOf(narrowed));
        });
    return new Shape.Variants(byName);
  }

  private Shape membersOf(DeclaredType type, Struct struct) {
    DeclaredType[] types = type.members(struct);
    Map<String, Shape.Member> members = new TreeMap<>();
    BitSet doubted = struct.defaults().doubted();
    // In the order of the names, so that reordering members leaves the table as it is.
    for (String name : Arrays.stream(struct.members).map(each -> each.name).sorted().toList()) {
      int i = struct.indexOf(name);
      Struct.Member each = struct.members[i];
      int shape = "Duration".equals(each.meaning) ? add(KOTLIN_DURATION) : positionOf(types[i]);
      boolean isKnown = struct.defaults().isKnown(i, types[i]);
      Shape.Member member = member(shape, isKnown);
      members.put(each.name, isKnown && doubted.get(i) ? member.doubted() : member);
    }
    return new Shape.Struct(members, OptionalInt.empty());
  }

  private Optional<Shape> containerOf(DeclaredType type) {
    Class<?> raw =
        type.boxed == Collection.class || type.boxed == Iterable.class ? List.class : type.boxed;
    return CONTAINERS.stream()
        .filter(each -> each.isAssignableFrom(raw))
        .findFirst()
        .map(
            kind -> {
              int first = positionOf(type.element(0));
              boolean holdsPairs = Map.class.isAssignableFrom(kind) || kind == Map.Entry.class;
              return new Shape.Container(
                  kind.getSimpleName(),
                  holdsPairs ? List.of(first, positionOf(type.element(1))) : List.of(first));
            });
  }
}
