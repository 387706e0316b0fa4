package io.tenure.runtime.values;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.api.Json;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What has to be the same in a value and in the copy that is read from its JSON. Getters, setters,
 * constructors and {@code toString} all have a say in that copy, so this goes by the fields.
 */
final class SentContents {
  private enum Part {
    /** Null, or an empty text or container, which a getter often gives in its place. */
    NOTHING,
    /** It is meant to arrive as whatever its JSON says. */
    NOT_COMPARED
  }

  /**
   * Whether Jackson's annotations shape a class's JSON. Its author has then chosen what is sent.
   */
  private static final ClassValue<Boolean> IS_ANNOTATED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !ClassLayout.isOfJdk(type)
              && (hasAnnotatedPart(type)
                  || (type.getSuperclass() != null && get(type.getSuperclass()))
                  || Stream.of(type.getInterfaces()).anyMatch(this::get));
        }
      };

  /**
   * The fields that a collection of the user's shows by a getter, such as its capacity. They mean
   * something beyond the elements, which are all that JSON carries.
   */
  private static final ClassValue<List<Field>> PROPERTIES =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return ClassLayout.isOfJdk(type) || type.isInterface() || IS_ANNOTATED.get(type)
              ? List.of()
              : ClassLayout.fieldsOf(type).stream().filter(SentContents::isProperty).toList();
        }
      };

  /** A method that is called by its name may be given a stand-in, such as a map for a record. */
  private boolean hasStandIn;

  private SentContents() {}

  /** Whether the class, one of its members or a supertype has one of Jackson's annotations. */
  static boolean isAnnotated(Class<?> type) {
    return IS_ANNOTATED.get(type);
  }

  /** Neither may contain itself. */
  static boolean differ(Object value, Object copy, DeclaredType declared) {
    var contents = new SentContents();
    return !contents.of(value, declared).equals(contents.of(copy, declared))
        && !contents.hasStandIn;
  }

  private Object of(Object value, DeclaredType declared) {
    if (isJson(declared.boxed)) {
      return Part.NOT_COMPARED;
    } else if (value == null || "".equals(value) || isEmptyArray(value)) {
      return Part.NOTHING;
    } else if (!declared.boxed.isInstance(value)) {
      hasStandIn = true;
      return Part.NOT_COMPARED;
    }
    return switch (value) {
      case Optional<?> optional -> of(optional.orElse(null), declared.element(0));
      case Object[] elements -> ofElements(Arrays.asList(elements), declared);
      case Collection<?> elements ->
          withProperties(ofElements(elements, declared), value, declared);
      case Map<?, ?> map -> withProperties(ofElements(map.entrySet(), declared), value, declared);
      case Map.Entry<?, ?> entry -> ofEntry(entry, declared);
      default -> ofSingle(value, declared);
    };
  }

  private static Object withProperties(Object elements, Object collection, DeclaredType declared) {
    Object contents = elements;
    for (Field field : PROPERTIES.get(declared.boxed)) {
      try {
        contents = Arrays.asList(contents, field.get(collection));
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
    return contents;
  }

  private static boolean isProperty(Field field) {
    Class<?> type = field.getType();
    String name = field.getName();
    return (type.isPrimitive() || type.isEnum() || Scalars.CLASSES.contains(type))
        && !Modifier.isTransient(field.getModifiers())
        && Stream.of(field.getDeclaringClass().getMethods())
            .filter(method -> method.getParameterCount() == 0 && method.getReturnType() == type)
            .anyMatch(
                method ->
                    Stream.of(name, "get" + name, "is" + name)
                        .anyMatch(method.getName()::equalsIgnoreCase))
        && field.trySetAccessible();
  }

  private static boolean isEmptyArray(Object value) {
    return value.getClass().isArray() && Array.getLength(value) == 0;
  }

  private static boolean isJson(Class<?> type) {
    return type == Object.class || type == Json.class || JsonNode.class.isAssignableFrom(type);
  }

  private Object ofElements(Collection<?> elements, DeclaredType declared) {
    if (elements.isEmpty()) {
      return Part.NOTHING;
    }
    boolean isMap = Map.class.isAssignableFrom(declared.boxed);
    Stream<Object> parts =
        elements.stream()
            .map(
                it ->
                    isMap ? ofEntry((Map.Entry<?, ?>) it, declared) : of(it, declared.element(0)));
    return isMap || Set.class.isAssignableFrom(declared.boxed)
        ? parts.collect(groupingBy(identity(), counting()))
        : parts.toList();
  }

  private Object ofEntry(Map.Entry<?, ?> entry, DeclaredType declared) {
    return List.of(
        of(entry.getKey(), declared.element(0)), of(entry.getValue(), declared.element(1)));
  }

  private Object ofSingle(Object value, DeclaredType declared) {
    Class<?> actual = value.getClass();
    if (IS_ANNOTATED.get(actual)) {
      return Part.NOT_COMPARED;
    }
    return switch (ClassLayout.of(actual)) {
      // In a place such as Number, a scalar arrives as JSON's own kind.
      case ClassLayout.Scalar _ -> actual == declared.boxed ? value : Part.NOT_COMPARED;
      case ClassLayout.Constants _ -> value;
      case ClassLayout.Converted _ when declared.layout() instanceof ClassLayout.Converted ->
          ByteBuffer.wrap(ValueWriter.contentsOf(value, declared));
      case ClassLayout.ArrayOf _ when actual == declared.boxed ->
          ByteBuffer.wrap(ValueWriter.contentsOf(value, declared));
      case Struct struct -> ofMembers(value, struct, declared);
      default -> Part.NOT_COMPARED;
    };
  }

  private Object ofMembers(Object value, Struct struct, DeclaredType declared) {
    DeclaredType[] types =
        (struct.type == declared.boxed ? declared : declared.narrowedTo(struct.type))
            .members(struct);
    List<Object> members = new ArrayList<>();
    for (int i = 0; i < types.length; i++) {
      members.add(of(struct.members[i].get(value), types[i]));
    }
    return members;
  }

  private static boolean hasAnnotatedPart(Class<?> type) {
    return Stream.<AnnotatedElement[]>of(
            new AnnotatedElement[] {type},
            type.getDeclaredFields(),
            type.getDeclaredMethods(),
            type.getDeclaredConstructors())
        .flatMap(Stream::of)
        .flatMap(part -> Stream.of(part.getDeclaredAnnotations()))
        .map(Annotation::annotationType)
        .anyMatch(it -> it.getName().contains(".jackson."));
  }
}
