package io.tenure.runtime.values;

import java.util.function.Function;

/**
 * How one of the JDK's value classes is stored: as a simpler value, from which it can be made
 * again. {@link Conversions} lists them.
 *
 * @param id part of the stored format
 */
record Conversion<T, S>(
    int id, Class<T> type, Function<T, S> simplify, Function<S, T> restore, Trait trait) {

  enum Trait {
    /** Every value is immutable, and is known to survive the conversion. */
    EXACT,
    /** As EXACT, but the value can change, so it matters whether two members share it. */
    MUTABLE,
    /** Immutable. Odd values may not survive, so each is compared with its copy when written. */
    COMPARED,
    /** Both of the last two. */
    MUTABLE_AND_COMPARED
  }

  boolean isMutable() {
    return trait == Trait.MUTABLE || trait == Trait.MUTABLE_AND_COMPARED;
  }

  Object toSimple(Object value) {
    S simple = simplify.apply(type.cast(value));
    boolean compared = trait == Trait.COMPARED || trait == Trait.MUTABLE_AND_COMPARED;
    if (compared && !value.equals(fromSimple(simple))) {
      throw new UnfitValue("this " + type.getSimpleName() + " would not come back as it is");
    }
    return simple;
  }

  @SuppressWarnings("unchecked") // It is what simplify gave.
  Object fromSimple(Object simple) {
    try {
      return restore.apply((S) simple);
    } catch (RuntimeException e) {
      throw new UnfitValue("this " + type.getSimpleName() + " cannot be made again", e);
    }
  }
}
