package io.tenure.runtime.values;

import java.util.HashSet;
import java.util.Set;

/**
 * Walks a declared type and the types of its members, looking for one that can hold no storable
 * value. Interfaces, abstract classes and Object pass, because only the value can tell.
 */
final class StorabilityCheck {
  /** A generic class may mention itself with ever longer type arguments. */
  private static final int MAX_DEPTH = 32;

  /**
   * If it does so twice, the types double at each level. What is left out is checked on writing.
   */
  private static final int MAX_TYPES = 5_000;

  private final Set<DeclaredType> visited = new HashSet<>();

  void check(DeclaredType type) {
    check(type, 0);
  }

  private void check(DeclaredType type, int depth) {
    if (depth > MAX_DEPTH || visited.size() == MAX_TYPES || !visited.add(type)) {
      return;
    }
    switch (type.layout()) {
      case ClassLayout.Unstorable(String reason) -> throw new UnfitValue(reason);
      case Struct struct -> checkMembers(struct, type.members(struct), depth);
      case null, default -> {
        check(type.element(0), depth + 1);
        check(type.element(1), depth + 1);
      }
    }
    if (!ClassLayout.isOfJdk(type.boxed)) {
      type.variants().forEach(variant -> check(type.narrowedTo(variant), depth + 1));
    }
  }

  private void checkMembers(Struct struct, DeclaredType[] types, int depth) {
    for (int i = 0; i < types.length; i++) {
      try {
        check(types[i], depth + 1);
      } catch (UnfitValue e) {
        throw e.within(struct.type, struct.members[i].name);
      }
    }
  }
}
