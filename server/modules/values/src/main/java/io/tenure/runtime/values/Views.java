package io.tenure.runtime.values;

import static io.tenure.runtime.values.UnfitValue.nameOf;

import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The views in one value. Each is written as a copy of what it shows, which is right unless what it
 * shows is a part of the same value: then a change to that part must go on showing in the view.
 */
final class Views {
  /** What the read-only wrappers wrap. The format can share these, if it knows beforehand. */
  private final Set<Object> wrapped = identitySet();

  /** Views such as a map's keys, which the format has no way to connect to their source. */
  private final Set<Object> partial = identitySet();

  /** A sorted set has the same class as its {@code headSet}, so any of these may be a view. */
  private final Set<Object> sortedSets = identitySet();

  void add(Wrapped view) {
    if (view.isReadOnly()) {
      wrapped.add(view.collection());
    }
    partial.add(view.collection());
  }

  void addSortedSet(Object set) {
    sortedSets.add(set);
  }

  /**
   * Returns those of the value's mutable parts that a read-only wrapper shows too.
   *
   * @throws UnfitValue if another kind of view shows one of them
   */
  Set<Object> wrappedAmong(Set<Object> parts) {
    if (!partial.isEmpty() || sortedSets.size() > 1) {
      Set<Object> mapsOfSets = identitySet();
      sortedSets.stream()
          .filter(parts::contains)
          .flatMap(set -> Backing.of(set).stream())
          .filter(map -> Modifier.isPublic(map.getClass().getModifiers()))
          .forEach(mapsOfSets::add);
      for (Object view : partial) {
        refuseIfConnected(view, parts, mapsOfSets);
      }
      for (Object set : sortedSets) {
        refuseIfConnected(set, parts, mapsOfSets);
      }
    }
    Set<Object> shared = identitySet();
    wrapped.stream().filter(parts::contains).forEach(shared::add);
    return shared;
  }

  /** A view may show another view, so this follows the whole chain. */
  private static void refuseIfConnected(Object view, Set<Object> parts, Set<Object> mapsOfSets) {
    List<Object> nearest = Backing.of(view);
    Set<Object> seen = identitySet();
    seen.add(view);
    Set<Object> ownMap = identitySet();
    if (Backing.isSetOnMap(view)) {
      ownMap.addAll(nearest);
    }
    var pending = new ArrayDeque<>(nearest);
    while (!pending.isEmpty()) {
      Object source = pending.remove();
      if (!seen.add(source)) {
        continue;
      }
      if (parts.contains(source) || (mapsOfSets.contains(source) && !ownMap.contains(source))) {
        throw new UnfitValue(
            "it holds a %s and a view of it, which would come back unconnected; copy the view"
                .formatted(parts.contains(source) ? nameOf(source.getClass()) : "sorted set"));
      }
      pending.addAll(Backing.of(source));
    }
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(4));
  }
}
