package io.tenure.runtime.values;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;

/**
 * Lists every fact about a value, one on each line, without the help of the code under test. Values
 * from different class loaders can be compared that way, and so can classes without equals.
 */
public final class Description {
  private final List<String> lines = new ArrayList<>();
  private final boolean ignoreIntegerWidth;

  private Description(boolean ignoreIntegerWidth) {
    this.ignoreIntegerWidth = ignoreIntegerWidth;
  }

  public static List<String> of(Object value) {
    return new Description(false).add("", value).lines;
  }

  /** The same, but 5 is 5 whether it is an int or a long. */
  public static List<String> ofAnyIntegerWidth(Object value) {
    return new Description(true).add("", value).lines;
  }

  @SuppressWarnings("JavaUtilDate")
  private Description add(String path, Object value) {
    switch (value) {
      case null -> lines.add(path + " is null");
      case Byte _, Short _, Integer _, Long _, BigInteger _ when ignoreIntegerWidth ->
          lines.add(path + " is the integer " + value);
      case Enum<?> constant -> lines.add(path + " is the constant " + constant.name());
      case Date date ->
          lines.add(path + " is a " + date.getClass().getName() + date.getTime() + date);
      case Optional<?> optional -> add(path + "?", optional.orElse(null));
      case Map.Entry<?, ?> entry ->
          add(path + ".key", entry.getKey()).add(path + ".value", entry.getValue());
      case Map<?, ?> map ->
          addAll(path, isSorted(map.keySet()) ? "sorted map" : "map", map.entrySet());
      case Set<?> set -> addAll(path, isSorted(set) ? "sorted set" : "set", set);
      case Collection<?> list -> addAll(path, "list", list);
      default -> addObject(path, value);
    }
    return this;
  }

  /** A wrapper is not a SortedSet, but its spliterator tells. */
  private static boolean isSorted(Set<?> set) {
    return set instanceof SortedSet || set.spliterator().hasCharacteristics(Spliterator.SORTED);
  }

  private void addAll(String path, String kind, Collection<?> elements) {
    lines.add(path + " is a " + kind + " of " + elements.size());
    int index = 0;
    for (Object element : elements) {
      add(path + "[" + index++ + "]", element);
    }
  }

  private void addObject(String path, Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      var elements = new ArrayList<>();
      for (int i = 0; i < Array.getLength(value); i++) {
        elements.add(Array.get(value, i));
      }
      addAll(path, ignoreIntegerWidth ? "array" : type.getSimpleName(), elements);
    } else if (type.getName().matches("(java|sun|tools|io\\.tenure\\.api)\\..*")) {
      lines.add(path + " is the " + type.getSimpleName() + " " + value);
    } else {
      lines.add(path + " is a " + type.getSimpleName());
      for (Class<?> each = type; each != Object.class; each = each.getSuperclass()) {
        for (Field field : each.getDeclaredFields()) {
          if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
            add(path + "." + field.getName(), read(field, value));
          }
        }
      }
    }
  }

  private static Object read(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
