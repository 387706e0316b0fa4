package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import io.tenure.api.spi.Unread;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * The collection behind the wrappers of {@link Collections}: unmodifiable, synchronized, checked,
 * and sets made from maps. A wrapper's class says nothing of how its elements are found or ordered,
 * so the collection is stored in its place.
 *
 * @param isReadOnly whether one of the wrappers forbids changes
 */
record Wrapped(Object collection, boolean isReadOnly) {
  private enum Kind {
    NONE,
    READ_ONLY,
    WRITABLE,
    SET_FROM_MAP
  }

  private static final ClassValue<Kind> KINDS =
      new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
          for (Class<?> each = type; each != null; each = each.getSuperclass()) {
            Kind kind = BASE_CLASSES.get(each);
            if (kind != null) {
              return kind;
            }
          }
          return Kind.NONE;
        }
      };

  /** Every wrapper extends one of these. */
  private static final Map<Class<?>, Kind> BASE_CLASSES =
      Map.of(
          Collections.unmodifiableCollection(List.of()).getClass(), Kind.READ_ONLY,
          Collections.unmodifiableMap(Map.of()).getClass(), Kind.READ_ONLY,
          Collections.synchronizedCollection(List.of()).getClass(), Kind.WRITABLE,
          Collections.synchronizedMap(Map.of()).getClass(), Kind.WRITABLE,
          Collections.checkedCollection(new HashSet<>(), Object.class).getClass(), Kind.WRITABLE,
          Collections.checkedMap(Map.of(), Object.class, Object.class).getClass(), Kind.WRITABLE,
          Collections.newSetFromMap(Map.of()).getClass(), Kind.SET_FROM_MAP);

  /**
   * Takes off all wrappers. A value that has none is its own collection.
   *
   * @throws UnfitValue if it is a set of a map's keys that would not behave as it does now
   */
  static Wrapped of(Object value) {
    boolean isReadOnly = false;
    Object inner = Unread.decoded(value);
    for (Kind kind = kindOf(inner); kind != Kind.NONE; kind = kindOf(inner)) {
      isReadOnly |= kind == Kind.READ_ONLY;
      inner =
          kind == Kind.SET_FROM_MAP
              ? keysOf((Map<?, ?>) SerialFields.get(inner, "m"))
              : Unread.decoded(SerialFields.get(inner, inner instanceof Map ? "m" : "c"));
    }
    Class<?> owner = inner.getClass().getNestHost();
    if (inner instanceof Set && (owner == IdentityHashMap.class || owner == WeakHashMap.class)) {
      throw new UnfitValue(nameOf(owner) + " is not among the JDK's classes that can be stored");
    }
    return new Wrapped(inner, isReadOnly);
  }

  private static Kind kindOf(Object value) {
    return KINDS.get(value.getClass());
  }

  /** No set of the JDK moves an element that is added again, or evicts its eldest. */
  private static Object keysOf(Map<?, ?> wrapper) {
    Object map = of(wrapper).collection;
    if (!ClassLayout.isOfJdk(map.getClass())
        || (map instanceof LinkedHashMap<?, ?> linked && Container.isAccessOrdered(linked))) {
      throw new UnfitValue(
          "a set that is made from this "
              + nameOf(map.getClass())
              + " would not behave as it does");
    }
    return ((Map<?, ?>) map).keySet();
  }
}
