package io.tenure.api.spi;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.util.ClassUtil;

/** Where a type in Kotlin's metadata allows null. */
record KotlinType(boolean allowsNull, List<KotlinType> arguments) {
  private static final KotlinType ANY = new KotlinType(true, List.of());

  // The numbers of fields in Kotlin's metadata.proto.
  private static final int TYPE_ARGUMENT = 2;
  private static final int TYPE_NULLABLE = 3;
  private static final int ARGUMENT_TYPE = 2;

  /** A type variable or a star may stand for a nullable type. */
  static KotlinType of(KotlinMessage type) {
    return new KotlinType(
        type.numbers(TYPE_NULLABLE).anyMatch(flag -> flag != 0)
            || type.numbers(KotlinClasses.TYPE_CLASS).findAny().isEmpty(),
        type.messages(TYPE_ARGUMENT)
            .map(each -> each.messages(ARGUMENT_TYPE).map(KotlinType::of).findAny().orElse(ANY))
            .toList());
  }

  /** Whether a collection, a map or an array has a null that this forbids, at any depth. */
  boolean refusesAnElementOf(Object value) {
    return switch (value) {
      case Object[] elements when arguments.size() == 1 -> refusesAny(Arrays.asList(elements));
      case Collection<?> elements when arguments.size() == 1 && isStandard(value) ->
          refusesAny(elements);
      case Map<?, ?> map when arguments.size() == 2 && isStandard(value) ->
          refusesAny(map.values());
      case null, default -> false;
    };
  }

  /** In a class of the user's, the type arguments need not be those of the elements. */
  private static boolean isStandard(Object value) {
    return ClassUtil.isJDKClass(value.getClass())
        || value instanceof Unread
        || KotlinClasses.isStandardCollection(value.getClass());
  }

  private boolean refusesAny(Collection<?> elements) {
    KotlinType type = arguments.getLast();
    return elements.stream()
        .anyMatch(each -> each == null ? !type.allowsNull : type.refusesAnElementOf(each));
  }
}
