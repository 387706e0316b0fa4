package io.tenure.runtime.values;

import io.tenure.api.spi.PartialValues;
import io.tenure.runtime.Violation;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The instances of one class that were read without a member that another jar had stored. They may
 * be looked at, but not stored or sent on: moving one to another key or object would lose that
 * member. Instances are told by their identity, and are not kept alive. Any thread may use this.
 */
final class PartialCopies {
  private final Map<Key, String> lackedMembers = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  void add(Object copy, String lackedMember) {
    for (Object gone = collected.poll(); gone != null; gone = collected.poll()) {
      lackedMembers.remove(gone);
    }
    lackedMembers.put(new Key(copy, collected), lackedMember);
    PartialValues.refuseBy(PartialCopies::refusalAsJson);
  }

  private static Violation refusalAsJson(Object part) {
    String lacked =
        ClassLayout.of(part.getClass()) instanceof Struct struct
            ? struct.partialCopies.memberLackedBy(part)
            : null;
    return lacked == null
        ? null
        : Violation.jarMismatch("Json.of cannot take this value: " + describe(lacked), null);
  }

  private static String describe(String lackedMember) {
    return "it was read without " + lackedMember + ", which another jar has stored";
  }

  /** Null unless the value is one of them. */
  String memberLackedBy(Object value) {
    return lackedMembers.isEmpty() ? null : lackedMembers.get(new Key(value, null));
  }

  /** Throws {@link UnfitValue} if the value is one of them. */
  void requireWhole(Object value) {
    String lacked = memberLackedBy(value);
    if (lacked != null) {
      throw UnfitValue.forAnotherJar(describe(lacked));
    }
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object value, ReferenceQueue<Object> queue) {
      super(value, queue);
      this.hash = System.identityHashCode(value);
    }

    @Override
    public boolean equals(Object other) {
      Object value = get();
      return this == other || (value != null && other instanceof Key key && key.refersTo(value));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
