package io.tenure.runtime.values;

import io.tenure.api.WhenAbsent;
import io.tenure.api.spi.DeclaredDefault;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;

/**
 * Gives values to the members that a class has gained since an instance was stored or sent. Such a
 * member is what its author has declared, or else what the kind of its class implies. If neither
 * says, the instance is refused. The readers, the writer and the check at a deploy all ask here.
 */
final class Defaults {
  /** What one kind of class gives to the members that have no declared default. */
  interface Implied {
    /** Why this class gives the member no value. Empty if it does. */
    Optional<String> whyUnknown(int member);

    /** The members that another constructor may set or fill in another way. */
    BitSet overridable();

    /** What the member is given whatever the others are, or else {@link Struct#ABSENT}. */
    Object certainValueOf(int member);

    /** Whether the class is of a kind that gives any member a value. */
    boolean applies();

    /** Returns an instance that has the absent members. None of them may be unknown. */
    Object instanceFor(Object[] values);
  }

  /** A generic member has another value for each type that it is given. */
  private record Certain(Type type, Object value) {}

  private final Struct struct;

  /** Null for a Java record, whose members are {@link Struct.Member#ifAbsent}. */
  private final Implied implied;

  /** For each member, the method in which Lombok keeps its {@code Builder.Default}. */
  private final List<Optional<Method>> lombokDefaults;

  /** These are only compared, as values are stored. Each is null until needed. */
  private final AtomicReferenceArray<Certain> certainValues;

  Defaults(Struct struct) {
    this.struct = struct;
    this.certainValues = new AtomicReferenceArray<>(struct.members.length);
    this.implied =
        struct.isJavaRecord ? null : KotlinDefaults.of(struct, new ConstructorDefaults(struct));
    this.lombokDefaults =
        Arrays.stream(struct.members).map(member -> lombokDefaultOf(member.field)).toList();
  }

  /**
   * Whether a value may lack the member.
   *
   * @throws UnfitValue if its declared default does not fit it
   */
  boolean isKnown(int member, DeclaredType type) {
    if (isDeclared(member)) {
      var _ = declaredValueOf(member, type);
      return true;
    }
    return whyUnknown(member).isEmpty();
  }

  /**
   * The members that a deploy may not add without a declaration, even if they are known. The
   * readers do not ask, since code that is already deployed relies on their answer.
   */
  BitSet doubted() {
    BitSet members = implied == null ? new BitSet() : implied.overridable();
    IntStream.range(0, struct.members.length).filter(this::isDeclared).forEach(members::clear);
    return members;
  }

  private Optional<String> whyUnknown(int member) {
    try {
      return implied == null ? Optional.empty() : implied.whyUnknown(member);
    } catch (UnfitValue constructorThrew) {
      return Optional.of(constructorThrew.getMessage());
    }
  }

  /** Whether a member that is added to this class might do without a declaration. */
  boolean areImplied() {
    return implied == null || implied.applies();
  }

  /** Throws {@link UnfitValue} unless a value may lack the member. */
  void requireKnown(int member) {
    Optional<String> why = isDeclared(member) ? Optional.empty() : whyUnknown(member);
    if (why.isPresent()) {
      throw unknown(struct, member, why.get());
    }
  }

  /** Whether the member would come back as this empty value if it were not stored. */
  boolean gives(int member, DeclaredType type, Object empty) {
    Certain known = certainValues.get(member);
    if (known == null || !known.type().equals(type.generic)) {
      known = new Certain(type.generic, certainValueOf(member, type));
      certainValues.set(member, known);
    }
    Object given = known.value();
    return Objects.equals(empty, given)
        && (empty == null
            || Container.forClass(empty.getClass()) == Container.forClass(given.getClass()));
  }

  private Object certainValueOf(int member, DeclaredType type) {
    if (isDeclared(member)) {
      return declaredValueOf(member, type);
    }
    return implied == null ? struct.members[member].ifAbsent : implied.certainValueOf(member);
  }

  /**
   * Returns a copy of the members in which none is absent.
   *
   * @throws UnfitValue if the value of one cannot be known
   */
  Object[] addTo(Object[] stored, DeclaredType[] types) {
    Object[] values = stored.clone();
    for (int i : absentIn(stored)) {
      if (isDeclared(i)) {
        values[i] = declaredValueOf(i, types[i]);
      } else if (implied == null) {
        values[i] = struct.members[i].ifAbsent;
      } else {
        requireKnown(i);
      }
    }
    int[] absent = absentIn(values);
    Object made = absent.length == 0 ? null : implied.instanceFor(values);
    for (int i : absent) {
      values[i] = struct.members[i].get(made);
    }
    return values;
  }

  static int[] absentIn(Object[] values) {
    return IntStream.range(0, values.length).filter(i -> Struct.ABSENT.equals(values[i])).toArray();
  }

  static UnfitValue unknown(Struct struct, int member, String reason) {
    return new UnfitValue(
            "it is absent, and %s; declare its value with @WhenAbsent, or write a migration"
                .formatted(reason))
        .within(struct.type, struct.members[member].name);
  }

  private boolean isDeclared(int index) {
    Struct.Member member = struct.members[index];
    return member.isLock || member.hasWhenAbsent || lombokDefaults.get(index).isPresent();
  }

  private Object declaredValueOf(int index, DeclaredType type) {
    Struct.Member member = struct.members[index];
    try {
      if (member.hasWhenAbsent) {
        // A declared type has no type arguments for the elements of an array.
        Type written = member.field.getGenericType();
        return DeclaredDefault.valueOf(
            member.field, written instanceof GenericArrayType ? written : type.generic);
      }
      return member.isLock ? new Object() : lombokDefaults.get(index).orElseThrow().invoke(null);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new UnfitValue(
              "@WhenAbsent(\"%s\") is not the JSON of such a member; text needs quotes, as in \"'guest'\""
                  .formatted(member.field.getAnnotation(WhenAbsent.class).value()),
              e)
          .within(struct.type, member.name);
    } catch (InvocationTargetException e) {
      throw Struct.failureOfConstructor(struct.type, e);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static Optional<Method> lombokDefaultOf(Field field) {
    try {
      return Optional.of(field.getDeclaringClass().getDeclaredMethod("$default$" + field.getName()))
          .filter(Method::trySetAccessible);
    } catch (NoSuchMethodException | NoClassDefFoundError _) {
      return Optional.empty();
    }
  }
}
