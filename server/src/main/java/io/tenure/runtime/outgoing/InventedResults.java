package io.tenure.runtime.outgoing;

import static java.util.Map.entry;

import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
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
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/** What calls return in a rehearsal. To be used on the turn's thread, since it makes records. */
final class InventedResults {
  /** A record may have a member of its own type. */
  private static final int MOST_LEVELS = 3;

  private static final Map<Class<?>, Object> ONES =
      Map.ofEntries(
          entry(boolean.class, true),
          entry(byte.class, (byte) 1),
          entry(short.class, (short) 1),
          entry(int.class, 1),
          entry(long.class, 1L),
          entry(float.class, 1f),
          entry(double.class, 1d),
          entry(String.class, "1"),
          entry(BigDecimal.class, BigDecimal.ONE),
          entry(BigInteger.class, BigInteger.ONE),
          entry(Number.class, 1),
          entry(UUID.class, new UUID(1, 1)),
          entry(Instant.class, Instant.EPOCH),
          entry(LocalDate.class, LocalDate.EPOCH),
          entry(Duration.class, Duration.ofSeconds(1)),
          entry(Json.class, Json.parse("1")));

  private final Guess guess;

  private InventedResults(Guess guess) {
    this.guess = guess;
  }

  /** Null if there is no way to make such a value. */
  static Object of(JavaType type, Guess guess) {
    return guess == Guess.ZEROS
        ? zeroOrNull(type.getRawClass())
        : new InventedResults(guess).valueOf(type, MOST_LEVELS);
  }

  private static Object zeroOrNull(Class<?> type) {
    Class<?> unboxed = unboxed(type);
    return unboxed == void.class ? null : Array.get(Array.newInstance(unboxed, 1), 0);
  }

  private Object valueOf(JavaType type, int levels) {
    Class<?> raw = type.getRawClass();
    if (ONES.containsKey(unboxed(raw))) {
      return ONES.get(unboxed(raw));
    } else if (raw == Optional.class) {
      return elementsOf(type.containedTypeOrUnknown(0), levels).stream().findFirst();
    } else if (raw == List.class || raw == Collection.class) {
      return new ArrayList<>(elementsOf(type.getContentType(), levels));
    } else if (raw == Set.class) {
      return new LinkedHashSet<>(elementsOf(type.getContentType(), levels));
    } else if (raw == Map.class) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (Object key : elementsOf(type.getKeyType(), levels)) {
        elementsOf(type.getContentType(), levels).forEach(value -> map.put(key, value));
      }
      return map;
    } else if (raw.isArray()) {
      List<Object> elements = elementsOf(type.getContentType(), levels);
      Object array = Array.newInstance(raw.getComponentType(), elements.size());
      elements.forEach(element -> Array.set(array, 0, element));
      return array;
    } else if (raw.isEnum()) {
      return Stream.of(raw.getEnumConstants()).findFirst().orElse(null);
    } else if (raw.isPrimitive() || levels == 0) {
      return zeroOrNull(raw);
    }
    return raw.isSealed()
        ? valueOf(JsonMapping.VALUES.constructType(raw.getPermittedSubclasses()[0]), levels - 1)
        : construct(raw, levels);
  }

  /** At most one. */
  private List<Object> elementsOf(JavaType type, int levels) {
    Object element = guess == Guess.FILLED && levels > 0 ? valueOf(type, levels - 1) : null;
    return element == null ? List.of() : List.of(element);
  }

  /** A record, or what a class's constructor without parameters makes. Null if that fails. */
  private Object construct(Class<?> type, int levels) {
    List<RecordComponent> members =
        type.isRecord() ? List.of(type.getRecordComponents()) : List.of();
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              members.stream().map(RecordComponent::getType).toArray(Class[]::new));
      Object[] values =
          members.stream()
              .map(it -> valueOf(JsonMapping.VALUES.constructType(it.getGenericType()), levels - 1))
              .toArray();
      return constructor.trySetAccessible() ? constructor.newInstance(values) : null;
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
