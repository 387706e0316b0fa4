package io.tenure.runtime;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * What an instance's plain fields hold, nearest first. Two snapshots show whether a run has changed
 * them. It stops after so many values, since a stranger's request may ask for it.
 */
final class FieldSnapshot {
  private static final int MOST_VALUES = 10_000;

  /** Each object gives so many at a time, so that a large one does not hide what lies beside it. */
  private static final int VALUES_AT_A_TIME = 32;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, FieldSnapshot::isUsers, Class::getSuperclass)
              .flatMap(it -> Stream.of(it.getDeclaredFields()))
              .filter(it -> !Modifier.isStatic(it.getModifiers()) && it.trySetAccessible())
              .toList();
        }
      };

  private final List<Object> values = new ArrayList<>();
  private final Queue<Iterator<?>> unread = new ArrayDeque<>();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  FieldSnapshot(Object instance) {
    queue(List.of(instance));
    while (!unread.isEmpty() && values.size() < MOST_VALUES) {
      try {
        readSomeOf(unread.remove());
      } catch (RuntimeException | LinkageError _) {
        // Another thread is changing it, or its class names one that the jar lacks.
      }
    }
  }

  boolean isSameAs(FieldSnapshot other) {
    return values.equals(other.values);
  }

  private static boolean isUsers(Class<?> type) {
    return type != null && !type.getModule().isNamed() && !isTenures(type);
  }

  /** A change of such an object, as of a cell, sets the turn's mark anyway. */
  private static boolean isTenures(Class<?> type) {
    String name = type.getName();
    return name.startsWith("io.tenure.runtime.") || name.equals("io.tenure.api.DurableObject");
  }

  private void readSomeOf(Iterator<?> source) {
    for (int count = 0; count < VALUES_AT_A_TIME && source.hasNext(); count++) {
      add(source.next());
    }
    if (source.hasNext()) {
      unread.add(source);
    }
  }

  private void add(Object value) {
    switch (value) {
      case null -> values.add(null);
      case String _, Boolean _, Character _, Enum<?> _ -> values.add(value);
      case Object _ when isTenures(value.getClass()) -> values.add(null);
      case Number number when !isUsers(number.getClass()) ->
          values.add(List.of(number.longValue(), number.doubleValue()));
      default -> {
        values.add(value.getClass());
        if (seen.add(value)) {
          open(value);
        }
      }
    }
  }

  private void open(Object value) {
    switch (value) {
      case Object[] array -> queue(Arrays.asList(array));
      case Collection<?> collection -> queue(collection);
      case Map<?, ?> map -> {
        queue(map.keySet());
        queue(map.values());
      }
      case Optional<?> optional -> queue(optional.stream().toList());
      case AtomicReference<?> reference -> queue(Collections.singleton(reference.get()));
      case AtomicBoolean flag -> values.add(flag.get());
      case CharSequence text -> values.add(text.length());
      case ByteArrayOutputStream bytes -> values.add(bytes.size());
      case BitSet bits -> values.add(bits.hashCode());
      case Object array when array.getClass().isArray() ->
          values.add(Arrays.deepHashCode(new Object[] {array}));
      default -> values.add(isUsers(value.getClass()) ? null : value);
    }
    queue(FIELDS.get(value.getClass()).stream().map(field -> valueOf(field, value)).toList());
  }

  private void queue(Collection<?> collection) {
    if (!collection.isEmpty()) {
      values.add(collection.size());
      unread.add(collection.iterator());
    }
  }

  private static Object valueOf(Field field, Object holder) {
    try {
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new AssertionError("only accessible fields are listed", e);
    }
  }
}
