package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;

/**
 * The views in one value. Each is written as a copy of what it shows, which is right unless what it
 * shows is a part of the same value: then a change to that part must go on showing in the view.
 */
final class Views {
  private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();

  /** What the read-only wrappers wrap. The format can share these, if it knows beforehand. */
  private final Set<Object> wrapped = identitySet();

  /** Views such as a map's keys, which the format has no way to connect to their source. */
  private final Set<Object> partial = identitySet();

  void add(Wrapped view) {
    if (view.isReadOnly()) {
      wrapped.add(view.collection());
    }
    partial.add(view.collection());
  }

  /**
   * Returns those of the value's mutable parts that a read-only wrapper shows too.
   *
   * @throws UnfitValue if another kind of view shows one of them
   */
  @SuppressWarnings("CollectionUndefinedEquality") // These sets go by identity.
  Set<Object> wrappedAmong(Set<Object> parts) {
    for (Object part : parts) {
      if (part instanceof Map<?, ?> map
          && (partial.contains(map.keySet())
              || partial.contains(map.values())
              || partial.contains(map.entrySet()))) {
        throw wouldComeApart(part);
      }
    }
    for (Object view : partial) {
      Object source = sourceOf(view);
      if (source != null && parts.contains(source)) {
        throw wouldComeApart(source);
      }
    }
    Set<Object> shared = identitySet();
    wrapped.stream().filter(parts::contains).forEach(shared::add);
    return shared;
  }

  /** Null if it is no view, or does not tell. */
  private static Object sourceOf(Object view) {
    Class<?> type = view.getClass();
    if (type == ARRAY_AS_LIST) {
      return SerialFields.get(view, "a");
    } else if (!ClassLayout.isOfJdk(type)) {
      return null;
    } else if (type.getName().contains("Reverse")) {
      return switch (view) {
        case SequencedCollection<?> collection -> collection.reversed();
        case SequencedMap<?, ?> map -> map.reversed();
        default -> null;
      };
    }
    boolean isSubMap =
        view instanceof SortedMap && view instanceof Serializable && type.isMemberClass();
    return isSubMap ? SerialFields.get(view, "m") : null;
  }

  private static UnfitValue wouldComeApart(Object source) {
    return new UnfitValue(
        "it holds a %s and a view of it, which would come back unconnected; copy the view"
            .formatted(nameOf(source.getClass())));
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(4));
  }
}
