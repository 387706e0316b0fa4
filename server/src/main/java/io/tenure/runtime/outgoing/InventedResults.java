package io.tenure.runtime.outgoing;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What calls return in a rehearsal. To be used on the turn's thread, since it makes records. */
final class InventedResults {
  /** A record may have a member of its own type. */
  private static final int MOST_LEVELS = 3;

  private InventedResults() {}

  /** Zero, false or null. */
  static Object zero(Class<?> type) {
    Class<?> unboxed = unboxed(type);
    return unboxed == void.class ? null : Array.get(Array.newInstance(unboxed, 1), 0);
  }

  /** One, true, "1", an empty collection, or a record of these. For other types it is null. */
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
    } else if (type == String.class) {
      return "1";
    } else if (type == List.class) {
      return new ArrayList<>();
    } else if (type == Set.class) {
      return new LinkedHashSet<>();
    } else if (type == Map.class) {
      return new LinkedHashMap<>();
    }
    return type.isRecord() && levels > 0 ? recordOfOnes(type, levels) : zero(type);
  }

  /** Null if the record's constructor does not take such members. */
  private static Object recordOfOnes(Class<?> type, int levels) {
    Class<?>[] types =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getType).toArray(Class[]::new);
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
