package io.tenure.runtime.outgoing;

import static java.util.Map.entry;

import io.tenure.api.Json;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What calls return in a rehearsal. To be used on the turn's thread, since it makes records. */
final class InventedResults {
  /** A record may have a member of its own type. */
  private static final int MOST_LEVELS = 3;

  private static final Map<Class<?>, Supplier<Object>> ONES =
      Map.ofEntries(
          entry(String.class, () -> "1"),
          entry(BigDecimal.class, () -> BigDecimal.ONE),
          entry(BigInteger.class, () -> BigInteger.ONE),
          entry(Number.class, () -> 1),
          entry(UUID.class, () -> new UUID(1, 1)),
          entry(Instant.class, () -> Instant.EPOCH),
          entry(LocalDate.class, () -> LocalDate.EPOCH),
          entry(Duration.class, () -> Duration.ofSeconds(1)),
          entry(Json.class, () -> Json.parse("1")),
          entry(Optional.class, Optional::empty),
          entry(Collection.class, ArrayList::new),
          entry(List.class, ArrayList::new),
          entry(Set.class, LinkedHashSet::new),
          entry(Map.class, LinkedHashMap::new));

  private InventedResults() {}

  /** Zero, false or null. */
  static Object zero(Class<?> type) {
    Class<?> unboxed = unboxed(type);
    return unboxed == void.class ? null : Array.get(Array.newInstance(unboxed, 1), 0);
  }

  /**
   * One, true, "1", an empty container, the first constant or variant, or a value made of these.
   * Null if there is no way to make one.
   */
  static Object one(Class<?> type) {
    return one(type, MOST_LEVELS);
  }

  private static Object one(Class<?> type, int levels) {
    Class<?> unboxed = unboxed(type);
    if (unboxed == boolean.class) {
      return true;
    } else if (unboxed.isPrimitive() && unboxed != char.class && unboxed != void.class) {
      Object holder = Array.newInstance(unboxed, 1);
      Array.setByte(holder, 0, (byte) 1);
      return Array.get(holder, 0);
    } else if (ONES.containsKey(type)) {
      return ONES.get(type).get();
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    } else if (type.isEnum()) {
      return Stream.of(type.getEnumConstants()).findFirst().orElse(null);
    } else if (type.isPrimitive() || levels == 0) {
      return zero(type);
    }
    return type.isSealed()
        ? one(type.getPermittedSubclasses()[0], levels - 1)
        : construct(type, levels);
  }

  /**
   * A record of ones, or what a class's constructor without parameters makes. Null if that fails.
   */
  private static Object construct(Class<?> type, int levels) {
    Class<?>[] types =
        type.isRecord()
            ? Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class[]::new)
            : new Class<?>[0];
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(types);
      Object[] members = Stream.of(types).map(it -> one(it, levels - 1)).toArray();
      return constructor.trySetAccessible() ? constructor.newInstance(members) : null;
    } catch (InvocationTargetException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      return null;
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  private static Class<?> unboxed(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType();
  }
}
