package io.tenure.runtime;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;

/**
 * All that an instance's plain fields hold. Two snapshots can prove that a run has left them as
 * they were. One that meets something unreadable, or too many values, proves nothing.
 */
final class FieldSnapshot {
  /** A stranger's request may ask for a snapshot, so it has to be cheap. */
  private static final int MOST_VALUES = 10_000;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return classesOf(type)
              .filter(FieldSnapshot::isUsers)
              .flatMap(it -> Stream.of(it.getDeclaredFields()))
              .filter(it -> !Modifier.isStatic(it.getModifiers()) && it.trySetAccessible())
              .toList();
        }
      };

  private final List<Object> values = new ArrayList<>();
  private final Queue<Object> unopened = new ArrayDeque<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private boolean isWhole = true;

  FieldSnapshot(Object instance) {
    add(instance);
    try {
      while (isWhole && !unopened.isEmpty()) {
        open(unopened.remove());
      }
    } catch (IllegalAccessException | RuntimeException | LinkageError _) {
      // Another thread is changing it, or its class names one that the jar lacks.
      isWhole = false;
    }
  }

  boolean provesUnchanged(Object instance) {
    if (!isWhole) {
      return false;
    }
    var now = new FieldSnapshot(instance);
    return now.isWhole && values.equals(now.values);
  }

  private void add(Object value) {
    if (value == null || isImmutable(value) || isTenures(value.getClass())) {
      values.add(value);
    } else {
      if (numbers.putIfAbsent(value, numbers.size()) == null) {
        unopened.add(value);
      }
      values.add(List.of(value.getClass(), numbers.get(value)));
    }
    isWhole &= values.size() <= MOST_VALUES;
  }

  private void open(Object value) throws IllegalAccessException {
    for (Field field : FIELDS.get(value.getClass())) {
      add(field.get(value));
    }
    if (!classesOf(value.getClass()).allMatch(FieldSnapshot::hasNoOtherState)) {
      openPartOfTheJdk(value);
    }
  }

  /** Its fields cannot be read, so only what its methods tell is known. */
  private void openPartOfTheJdk(Object value) {
    switch (value) {
      case Collection<?> collection -> addAll(collection);
      case Map<?, ?> map -> {
        addAll(map.keySet());
        addAll(map.values());
      }
      case Optional<?> optional -> add(optional.orElse(null));
      case AtomicReference<?> reference -> add(reference.get());
      case AtomicBoolean _, Number _ -> add(value.toString());
      case CharSequence text when text.length() <= MOST_VALUES -> add(text.toString());
      case Object array when array.getClass().isArray() -> {
        for (int i = 0; isWhole && i < Array.getLength(array); i++) {
          add(Array.get(array, i));
        }
        add(Array.getLength(array));
      }
      default -> isWhole = false;
    }
  }

  private void addAll(Collection<?> collection) {
    add(collection.size());
    for (var rest = collection.iterator(); isWhole && rest.hasNext(); ) {
      add(rest.next());
    }
  }

  private static boolean isImmutable(Object value) {
    return switch (value) {
      case String _, Boolean _, Character _, Byte _, Short _, Integer _, Long _ -> true;
      case Float _, Double _, Enum<?> _, Class<?> _, UUID _, URI _, Locale _ -> true;
      case Pattern _, Charset _, SecretKeySpec _ -> true;
      default -> value.getClass().getPackageName().equals("java.time");
    };
  }

  private static Stream<Class<?>> classesOf(Class<?> type) {
    return Stream.iterate(type, it -> it != null, Class::getSuperclass);
  }

  private static boolean hasNoOtherState(Class<?> type) {
    return isUsers(type) || isTenures(type) || type == Object.class || type == Record.class;
  }

  private static boolean isUsers(Class<?> type) {
    return !type.getModule().isNamed() && !type.isArray() && !isTenures(type);
  }

  /** A change within such an object, as in a cell, sets the turn's mark anyway. */
  private static boolean isTenures(Class<?> type) {
    String name = type.getName();
    return name.startsWith("io.tenure.runtime.") || name.equals("io.tenure.api.DurableObject");
  }
}
