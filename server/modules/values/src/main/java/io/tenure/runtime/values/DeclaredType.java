package io.tenure.runtime.values;

import static io.tenure.runtime.values.DeclaredTypes.GENERICS;

import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/**
 * The type of a place that holds a value: a cell, a member or an element, with its generics
 * resolved. What it leads to is worked out when first needed, because types may be recursive.
 */
final class DeclaredType {
  /** The types whose parameters say what a container holds. */
  private static final List<Class<?>> CONTAINER_TYPES =
      List.of(Map.class, Map.Entry.class, Iterable.class, Optional.class, AtomicReference.class);

  /**
   * A class that a value has in place of the declared one, and the name under which it is stored.
   */
  record Subtype(String name, DeclaredType type, boolean isVariant) {}

  final JavaType generic;

  /** Every value is an instance of this class. For a primitive type it is the wrapper. */
  final Class<?> boxed;

  private final DeclaredTypes types;
  private final Map<Class<?>, Subtype> subtypesByClass = new ConcurrentHashMap<>();
  private final Map<String, DeclaredType> subtypesByName = new ConcurrentHashMap<>();
  private final Map<String, Object> constants = new ConcurrentHashMap<>();
  private volatile ClassLayout layout;
  private volatile DeclaredType[] members;
  private volatile DeclaredType[] elements;

  DeclaredType(DeclaredTypes types, JavaType generic) {
    this.types = types;
    this.generic = generic;
    this.boxed = MethodType.methodType(generic.getRawClass()).wrap().returnType();
  }

  /** How a value of exactly this class is stored. Null for an interface or an abstract class. */
  ClassLayout layout() {
    ClassLayout found = layout;
    if (found == null && isConcrete(boxed)) {
      found = ClassLayout.of(boxed);
      layout = found;
    }
    return found;
  }

  /** The types of a struct's members, in the same order. */
  DeclaredType[] members(Struct struct) {
    DeclaredType[] found = members;
    if (found == null) {
      found =
          Arrays.stream(struct.members)
              .map(member -> typeOf(member.field))
              .toArray(DeclaredType[]::new);
      members = found;
    }
    return found;
  }

  /** The type of the elements or keys if the index is 0, and of a map's values if it is 1. */
  DeclaredType element(int index) {
    DeclaredType[] found = elements;
    if (found == null) {
      JavaType container =
          CONTAINER_TYPES.stream()
              .map(generic::findSuperType)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(GENERICS.constructType(Object.class));
      JavaType first =
          boxed.isArray() ? generic.getContentType() : container.containedTypeOrUnknown(0);
      found = new DeclaredType[] {types.of(first), types.of(container.containedTypeOrUnknown(1))};
      elements = found;
    }
    return found[index];
  }

  /** The type of a place that may hold anything. */
  DeclaredType any() {
    return types.any;
  }

  /** Null if this enum has no such constant. */
  Object constantNamed(String name) {
    if (!constants.containsKey(name)) {
      for (Object constant : boxed.getEnumConstants()) {
        constants.put(((Enum<?>) constant).name(), constant);
      }
    }
    return constants.get(name);
  }

  /**
   * A variant of a sealed type is stored under its simple name, so that the type may move to
   * another package, or be copied for a migration. Any other class needs its full name.
   */
  Subtype subtype(Class<?> actual) {
    Subtype found = subtypesByClass.get(actual);
    if (found == null) {
      boolean isVariant = variantNamed(actual.getSimpleName()) == actual;
      String name = storedNameOf(actual);
      DeclaredType type = subtypeNamed(name);
      if (type.boxed != actual) {
        throw new UnfitValue(actual.getName() + " is not among the application's classes");
      }
      found = new Subtype(name, type, isVariant);
      subtypesByClass.put(actual, found);
    }
    return found;
  }

  String storedNameOf(Class<?> subclass) {
    String simpleName = subclass.getSimpleName();
    return variantNamed(simpleName) == subclass ? simpleName : subclass.getName();
  }

  DeclaredType subtypeNamed(String name) {
    DeclaredType found = subtypesByName.get(name);
    if (found == null) {
      Class<?> variant = variantNamed(name);
      Class<?> actual = variant != null ? variant : types.classNamed(name);
      if (actual == null || !boxed.isAssignableFrom(actual)) {
        throw new UnfitValue("a %s is stored, and %s has no such subtype".formatted(name, this));
      }
      found = narrowedTo(actual);
      subtypesByName.put(name, found);
    }
    return found;
  }

  /** The subclass, with those of its type parameters that follow from this type's. */
  DeclaredType narrowedTo(Class<?> subclass) {
    try {
      return types.of(GENERICS.constructSpecializedType(generic, subclass));
    } catch (IllegalArgumentException _) {
      return types.of(subclass);
    }
  }

  /** The classes that the type's own declaration names: itself, and whatever it permits. */
  Stream<Class<?>> variants() {
    return variantsOf(boxed).distinct();
  }

  @Override
  public String toString() {
    return UnfitValue.nameOf(generic.getRawClass());
  }

  private Class<?> variantNamed(String simpleName) {
    List<Class<?>> matches =
        variants().filter(variant -> variant.getSimpleName().equals(simpleName)).toList();
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  private static Stream<Class<?>> variantsOf(Class<?> type) {
    Stream<Class<?>> permitted =
        type.isSealed() && !type.isEnum()
            ? Arrays.stream(type.getPermittedSubclasses()).flatMap(DeclaredType::variantsOf)
            : Stream.empty();
    return isConcrete(type) ? Stream.concat(Stream.of(type), permitted) : permitted;
  }

  private static boolean isConcrete(Class<?> type) {
    return type.isArray() || type.isEnum() || !Modifier.isAbstract(type.getModifiers());
  }

  private DeclaredType typeOf(Field field) {
    // A field of type T[] usually holds an Object[], whatever T is.
    if (field.getGenericType() instanceof GenericArrayType) {
      return types.of(field.getType());
    }
    return types.of(
        GENERICS.resolveMemberType(
            field.getGenericType(),
            generic.findSuperType(field.getDeclaringClass()).getBindings()));
  }
}
